# gracetree_add_shared(TARGET OF static-targets... NAME file-name)
# A shared library of the same objects. It exports only the project's own symbols, so that a program's other
# release of a dependency cannot take the place of the one that the library was compiled with. It has threads
# of its own, so dlclose() leaves it in place.
function(gracetree_add_shared target)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "NAME" "OF")
  set(exports ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/exports.map)
  list(TRANSFORM arg_OF REPLACE ".+" "$<TARGET_OBJECTS:\\0>" OUTPUT_VARIABLE objects)
  add_library(${target} SHARED ${objects})
  add_dependencies(${target} ${arg_OF})
  string(REGEX REPLACE "^gracetree_" "" export_name ${target})
  set_target_properties(${target} PROPERTIES
                        OUTPUT_NAME ${arg_NAME} EXPORT_NAME ${export_name} LINKER_LANGUAGE CXX LINK_DEPENDS ${exports}
                        VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
                        INSTALL_RPATH "$ORIGIN")
  target_link_options(${target} PRIVATE "LINKER:--version-script=${exports},-z,nodelete,-Bsymbolic-functions")
endfunction()
