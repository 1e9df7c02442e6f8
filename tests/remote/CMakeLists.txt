add_executable(remote_test_forwarder forwarder.cpp)
gracetree_configure(remote_test_forwarder)
target_link_libraries(remote_test_forwarder PRIVATE gracetree_classifier)
add_dependencies(remote_test_forwarder gracetree_cli gracetree-remote)

# ThreadSanitizer does not see the locks inside Debian's gRPC.
foreach(part Commands Rights Failover Python FlowSpec)
  add_test(NAME Remote.${part} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/remote_test.py ${PROJECT_BINARY_DIR} ${part})
  set_tests_properties(Remote.${part} PROPERTIES PROCESSORS 2 TIMEOUT 600 LABELS no-tsan)
endforeach()

gracetree_add_test(memory_budget_test SOURCES memory_budget_test.cpp LIBRARIES gracetree_remote)
