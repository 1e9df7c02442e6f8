find_package(fmt REQUIRED)
pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET GLOBAL libpcap)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(gracetree_classifier STATIC ${sources})
gracetree_configure(gracetree_classifier)
# Otherwise position-independent code inlines no function that is not declared inline.
target_compile_options(gracetree_classifier PRIVATE -fno-semantic-interposition)
target_link_libraries(gracetree_classifier PUBLIC gracetree gracetree_cluster PRIVATE fmt::fmt OpenSSL::Crypto
                      PkgConfig::PCAP)
