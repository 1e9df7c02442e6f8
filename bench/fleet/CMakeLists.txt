pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)

add_library(gracetree_baselines STATIC bare_wave.cpp batch.cpp etcd_grpc.cpp etcd_watch.cpp flat_star.cpp)
gracetree_configure(gracetree_baselines)
target_include_directories(gracetree_baselines INTERFACE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(gracetree_baselines PUBLIC gracetree_cluster_run PRIVATE PkgConfig::NGHTTP2)
