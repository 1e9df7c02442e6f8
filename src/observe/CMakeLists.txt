find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)

add_library(gracetree_observe STATIC advice.cpp json.cpp latency.cpp members.cpp metrics.cpp sampler.cpp text.cpp)
gracetree_configure(gracetree_observe)
target_link_libraries(gracetree_observe PUBLIC gracetree_classifier fmt::fmt nlohmann_json::nlohmann_json
                                               prometheus-cpp::pull)
