add_test(NAME Manual.SnippetsCompile
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/snippets.py ${CMAKE_CXX_COMPILER} ${CMAKE_C_COMPILER})
set_tests_properties(Manual.SnippetsCompile PROPERTIES LABELS release-only TIMEOUT 300)
add_test(NAME Manual.LinksResolve COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/links.py)
set_tests_properties(Manual.LinksResolve PROPERTIES LABELS release-only)
if(TARGET gracetree_cli)
  add_test(NAME Manual.ReferenceIsCurrent COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/reference.py $<TARGET_FILE:gracetree_cli>)
  set_tests_properties(Manual.ReferenceIsCurrent PROPERTIES LABELS release-only)
endif()
