find_package(benchmark REQUIRED)
pkg_check_modules(COMPAT_PEERS REQUIRED IMPORTED_TARGET liburcu-qsbr liburcu-mb liburcu-memb liburcu-bp)

add_executable(gracetree-bench-compat main.cpp gracetree.cpp urcu_bp.cpp urcu_mb.cpp urcu_memb.cpp urcu_qsbr.cpp)
gracetree_configure(gracetree-bench-compat)
target_link_libraries(gracetree-bench-compat PRIVATE gracetree benchmark::benchmark PkgConfig::COMPAT_PEERS)
