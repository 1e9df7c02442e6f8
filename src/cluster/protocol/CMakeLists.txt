pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(gracetree_protocol STATIC ${sources})
gracetree_configure(gracetree_protocol)
# Each record of a batch is decoded through several small functions, which must be inlined.
target_compile_options(gracetree_protocol PRIVATE -fno-semantic-interposition)
target_link_libraries(gracetree_protocol PRIVATE PkgConfig::XXHASH)
