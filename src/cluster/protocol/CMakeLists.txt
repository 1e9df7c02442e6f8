pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(gracetree_protocol STATIC ${sources})
gracetree_configure(gracetree_protocol)
target_link_libraries(gracetree_protocol PRIVATE PkgConfig::XXHASH)
