find_package(fmt REQUIRED)

add_library(gracetree_service STATIC local_service.cpp new_hosts.cpp sets.cpp)
gracetree_configure(gracetree_service)
target_link_libraries(gracetree_service PUBLIC gracetree_classifier fmt::fmt)
