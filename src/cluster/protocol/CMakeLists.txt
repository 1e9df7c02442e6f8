pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

add_library(gracetree_protocol STATIC
  batch.cpp checkpoint.cpp children.cpp client_table.cpp config.cpp coordinator.cpp coverage.cpp host.cpp
  intake.cpp ledger.cpp log_store.cpp messages.cpp outbox.cpp replica_feed.cpp root.cpp slot_set.cpp uplink.cpp upstream.cpp)
gracetree_configure(gracetree_protocol)
target_link_libraries(gracetree_protocol PRIVATE PkgConfig::XXHASH)
