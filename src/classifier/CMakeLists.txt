find_package(fmt REQUIRED)
pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET GLOBAL libpcap)

add_library(gracetree_classifier STATIC
  batch.cpp capture.cpp codec.cpp fill.cpp generator.cpp image.cpp input.cpp lookup.cpp placement.cpp plan.cpp
  popularity.cpp print_answers.cpp replica.cpp sieve.cpp table.cpp text_format.cpp vector.cpp writer.cpp)
gracetree_configure(gracetree_classifier)
target_link_libraries(gracetree_classifier PUBLIC gracetree PRIVATE fmt::fmt PkgConfig::PCAP)
