foreach(flavour memb qsbr)
  gracetree_add_test(urcu_${flavour}_test SOURCES flavour_test.cpp LIBRARIES gracetree::urcu)
  # Static, since the fork handlers of asan_fork.cpp must be registered before the library's.
  gracetree_add_test(urcu_${flavour}_process_test SOURCES process_test.cpp LIBRARIES gracetree LABELS no-tsan)
  target_include_directories(urcu_${flavour}_process_test PRIVATE ${PROJECT_SOURCE_DIR}/include/gracetree/urcu)
endforeach()
target_compile_definitions(urcu_qsbr_test PRIVATE QSBR)
target_compile_definitions(urcu_qsbr_process_test PRIVATE QSBR)

# These build ordinary programs against the ordinary library.
if(NOT GRACETREE_SANITIZE AND NOT CMAKE_CROSSCOMPILING)
  foreach(script examples race-detector)
    add_test(NAME urcu.${script} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${PROJECT_SOURCE_DIR}/include
                                         $<TARGET_FILE_DIR:gracetree_shared>)
    set_tests_properties(urcu.${script} PROPERTIES LABELS unit TIMEOUT 300 SKIP_RETURN_CODE 77
                         ENVIRONMENT "CC=${CMAKE_C_COMPILER};CXX=${CMAKE_CXX_COMPILER}")
  endforeach()
endif()
