# The clients see the public headers and nothing else, so they do not use gracetree_configure.
function(gracetree_audit_client name library)
  add_executable(${name} ${ARGN})
  target_compile_options(${name} PRIVATE -Wall -Wextra -Wshadow -Wno-missing-field-initializers
                                         $<$<BOOL:${GRACETREE_WERROR}>:-Werror>)
  target_link_libraries(${name} PRIVATE ${library})
endfunction()

gracetree_audit_client(gracetree-audit-host gracetree clients/host_main.cpp clients/host_threads.cpp)
gracetree_audit_client(gracetree-audit-cluster gracetree_cluster clients/cluster_main.cpp)
add_custom_target(audit_clients DEPENDS gracetree-audit-host gracetree-audit-cluster gracetree_cli)
