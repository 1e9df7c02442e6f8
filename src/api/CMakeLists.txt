target_sources(gracetree PRIVATE c_api.cpp rcu.cpp)
# A project that enables only C links with the C compiler, which leaves out the C++ runtime.
target_link_libraries(gracetree INTERFACE $<$<LINK_LANGUAGE:C>:stdc++> $<$<LINK_LANGUAGE:C>:m>)
