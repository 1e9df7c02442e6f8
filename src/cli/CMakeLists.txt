find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL REQUIRED)
find_library(LIBDW dw REQUIRED)
find_library(CIVETWEB civetweb REQUIRED)
find_library(CIVETWEB_CPP civetweb-cpp REQUIRED)

# main(), which runs whichever commands are linked beside it.
add_library(gracetree_command_line OBJECT main.cpp)
gracetree_configure(gracetree_command_line)
target_compile_definitions(gracetree_command_line PRIVATE GRACETREE_VERSION="${PROJECT_VERSION}")
target_link_libraries(gracetree_command_line PUBLIC CLI11::CLI11 fmt::fmt)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${CMAKE_CURRENT_SOURCE_DIR}/main.cpp)
add_library(gracetree_commands OBJECT ${sources})
gracetree_configure(gracetree_commands)
target_link_libraries(gracetree_commands PUBLIC CLI11::CLI11 gracetree_service gracetree_observe ${CIVETWEB} ${CIVETWEB_CPP}
                                                ${LIBDW})

# remote/api.hpp says why there are two.
add_executable(gracetree_cli remote/absent.cpp)
add_executable(gracetree-remote remote/present.cpp)
set_target_properties(gracetree_cli PROPERTIES OUTPUT_NAME gracetree)
target_link_libraries(gracetree-remote PRIVATE gracetree_remote OpenSSL::Crypto)
foreach(program gracetree_cli gracetree-remote)
  gracetree_configure(${program})
  target_link_libraries(${program} PRIVATE gracetree_command_line gracetree_commands)
endforeach()
