foreach(flavour memb qsbr)
  gracetree_add_test(urcu_${flavour}_test SOURCES flavour_test.cpp helpers_test.cpp LIBRARIES gracetree::urcu)
  # Static, since the fork handlers of asan_fork.cpp must be registered before the library's.
  gracetree_add_test(urcu_${flavour}_process_test SOURCES process_test.cpp LIBRARIES gracetree_urcu_calls LABELS no-tsan)
  target_include_directories(urcu_${flavour}_process_test PRIVATE ${PROJECT_SOURCE_DIR}/include/gracetree/urcu)
endforeach()
target_compile_definitions(urcu_qsbr_test PRIVATE QSBR)
target_compile_definitions(urcu_qsbr_process_test PRIVATE QSBR)
