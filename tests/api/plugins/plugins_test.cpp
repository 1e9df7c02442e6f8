// Plugins that each link the library, in every way, share one default domain and may be closed.
#include <dlfcn.h>
#include <gtest/gtest.h>

#include <atomic>
#include <optional>
#include <thread>

// Clang 14's leak checker guesses the size of a plugin's thread-local storage wrongly, and crashes.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" const char* __asan_default_options() { return "intercept_tls_get_addr=0"; }

namespace {

using namespace std::chrono_literals;

class Plugin {
 public:
  explicit Plugin(const std::string& name)
      : handle_(dlopen((GRACETREE_PLUGINS "/libplugin_" + name + ".so").c_str(), RTLD_NOW | RTLD_LOCAL)) {
    if (handle_ == nullptr) throw std::runtime_error(dlerror());  // NOLINT(concurrency-mt-unsafe)
  }
  ~Plugin() { dlclose(handle_); }
  Plugin(const Plugin&) = delete;
  Plugin& operator=(const Plugin&) = delete;

  template <class... Arguments>
  void call(const char* name, Arguments... arguments) const {
    reinterpret_cast<void (*)(Arguments...)>(dlsym(handle_, name))(arguments...);
  }

 private:
  void* handle_;
};

using TwoPlugins = ::testing::TestWithParam<std::tuple<std::string, std::string>>;

TEST_P(TwoPlugins, ADeleterWaitsForARegionOfEither) {
  const Plugin first(std::get<0>(GetParam()));
  const Plugin second(std::get<1>(GetParam()));
  for (const auto& [outer, inner] : {std::pair{&first, &second}, std::pair{&second, &first}}) {
    std::atomic<int> deleted{0};
    outer->call("plugin_lock");
    inner->call("plugin_lock");
    inner->call("plugin_retire", &deleted);
    std::this_thread::sleep_for(30ms);
    inner->call("plugin_unlock");
    std::this_thread::sleep_for(30ms);
    EXPECT_EQ(deleted, 0);
    outer->call("plugin_unlock");
    outer->call("plugin_barrier");
    EXPECT_EQ(deleted, 1);
  }
}

TEST_P(TwoPlugins, OneMayBeClosedWithItsDeleterPending) {
  std::atomic<int> deleted{0};
  std::optional<Plugin> closed(std::get<0>(GetParam()));
  const Plugin kept(std::get<1>(GetParam()));
  std::thread([&] {
    kept.call("plugin_lock");
    closed->call("plugin_retire", &deleted);
    closed.reset();
    kept.call("plugin_unlock");
  }).join();
  kept.call("plugin_barrier");
  EXPECT_EQ(deleted, 1);
}

INSTANTIATE_TEST_SUITE_P(Api, TwoPlugins,
                         ::testing::Combine(::testing::Values("plain", "sealed", "shared"),
                                            ::testing::Values("plain2", "sealed2", "shared2")));

}  // namespace
