add_library(gracetree_baselines STATIC bare_wave.cpp batch.cpp etcd_watch.cpp flat_star.cpp)
gracetree_configure(gracetree_baselines)
target_include_directories(gracetree_baselines INTERFACE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(gracetree_baselines PUBLIC gracetree_fleet)
