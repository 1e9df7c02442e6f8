gracetree_add_test(host_pin_test SOURCES pin_test.cpp LIBRARIES gracetree PROCESSORS 2)
gracetree_add_test(host_pin_crash_test SOURCES crash_test.cpp LIBRARIES gracetree_instrumented
                   PROCESSORS 3 LABELS no-tsan)
target_include_directories(host_pin_crash_test PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(host_pin_crash_test PRIVATE gracetree_check_stream)
