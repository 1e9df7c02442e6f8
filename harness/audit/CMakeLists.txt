# The clients see the public headers and nothing else, so they do not use gracetree_configure.
function(gracetree_audit_client name library)
  add_executable(${name} ${ARGN})
  target_compile_options(${name} PRIVATE -Wall -Wextra -Wshadow -Wno-missing-field-initializers
                                         $<$<BOOL:${GRACETREE_WERROR}>:-Werror>)
  target_link_libraries(${name} PRIVATE ${library})
endfunction()

gracetree_audit_client(gracetree-audit-host gracetree clients/host_main.cpp clients/host.cpp
                       clients/host_readers.cpp clients/host_wide.cpp clients/host_writers.cpp)
gracetree_audit_client(gracetree-audit-private gracetree clients/private_main.cpp)
gracetree_audit_client(gracetree-audit-cluster gracetree_cluster clients/cluster_main.cpp)
gracetree_audit_client(gracetree-audit-rules gracetree_classifier clients/rules_main.cpp)
gracetree_audit_client(gracetree-audit-forwarder gracetree_classifier clients/forwarder_main.cpp)
gracetree_audit_client(gracetree-audit-stepper gracetree clients/stepper_main.cpp)
add_custom_target(audit_clients DEPENDS gracetree-audit-host gracetree-audit-private gracetree-audit-cluster
                                        gracetree-audit-rules gracetree-audit-forwarder gracetree-audit-stepper
                                        gracetree_cli gracetree-remote)

# The short form. It has deadlines of 2 s, so it runs alone.
add_test(NAME audit COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run ${PROJECT_BINARY_DIR} host-brief cluster-brief
                            plant/host-brief/early-free plant/host-brief/lost-free plant/cluster-brief/early-release)
set_tests_properties(audit PROPERTIES LABELS release-only RUN_SERIAL ON TIMEOUT 600)
add_test(NAME Audit.Rollback COMMAND ${PROJECT_SOURCE_DIR}/tests/harness/audit/rollback_test.py)
