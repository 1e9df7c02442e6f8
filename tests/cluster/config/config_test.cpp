#include "cluster/agent/identity/folder.hpp"
#include "cluster/config/ports.hpp"
#include "cluster/support.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::cluster {
namespace {

const std::string kTop = "version = 1\nid = \"ab\"\n";
const std::string kMembers =
    "[[coordinator]]\nname = \"c\"\nport = 7000\n"
    "[[host]]\nname = \"h\"\nport = 7001\n";

class ClusterFile : public testing::Test {
 protected:
  Config load(const std::string& text) {
    replace_file(file_, text);
    return Config::load(file_);
  }
  std::string refusal(const std::string& text) {
    return error_of([&] { load(text); });
  }

  ScratchFolder folder_;
  fs::path file_ = folder_.path() / "cluster.toml";
};

TEST(LoopbackPorts, AvoidTheEphemeralRange) {
  EXPECT_EQ(ports_to_listen_on({32'768, 61'000}, 1000), (PortRange{10'000, 32'768}));
  EXPECT_EQ(ports_to_listen_on({16'384, 32'768}, 1000), (PortRange{32'768, 65'536}));
  EXPECT_EQ(ports_to_listen_on({1024, 5000}, 1000), (PortRange{10'000, 65'536}));
  EXPECT_EQ(ports_to_listen_on({1024, 65'000}, 30), (PortRange{65'000, 65'536}));
  EXPECT_EQ(ports_to_listen_on({1024, 65'536}, 30), (PortRange{10'000, 65'536}));
}

TEST_F(ClusterFile, ACopiedFolderLoadsWithItsOwnPaths) {
  const std::vector<std::string> coordinators{"10.0.0.1", "b.example", "fd00::1"};
  const std::vector<std::string> hosts{"10.0.0.1", "10.0.0.4"};
  const auto first = folder_.path() / "first \"one\"";
  auto config = Config::machines(coordinators, hosts, 7410, first);
  config.fence_program = {"/bin/off", "a \"quoted\"\nargument"};
  config.members[4].near_root = true;
  config.issue_certificates();
  config.save(first / "cluster.toml");
  fs::rename(first, folder_.path() / "second");

  const auto loaded = Config::load(folder_.path() / "second/cluster.toml");
  EXPECT_EQ(loaded.id, config.id);
  EXPECT_EQ(loaded.fence_program, config.fence_program);
  EXPECT_EQ(loaded.members[3].port, 7413);
  EXPECT_EQ(loaded.members[4].port, 7410);
  EXPECT_TRUE(loaded.members[4].near_root);
  EXPECT_EQ(loaded.directory_of(3), folder_.path() / "second/state/host0");
  EXPECT_EQ(fs::status(loaded.credentials_of(4).key).permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(ClusterFile, ThroughLinksPathsLeadToWhereTheClustersFilesAre) {
  const auto own = fs::canonical(folder_.path());
  auto config = load(kTop + "tls_directory = \"tls\"\n" + kMembers);
  for (const char* name : {"first", "second"}) fs::create_directory(own / name);
  const auto link = own / "first/link.toml";
  fs::create_symlink("../second/link.toml", link);
  fs::create_symlink("../cluster.toml", own / "second/link.toml");
  const auto start_in = [&](const fs::path& folder) {
    config.state_directory = folder / "state";
    const Folder made(config, 1, "");
  };

  EXPECT_EQ(Config::load(link).state_directory, own / "first/state");
  EXPECT_EQ(Config::load(link).tls_directory, own / "first/tls");
  fs::create_directory(own / "tls");
  EXPECT_EQ(Config::load(link).tls_directory, own / "tls");
  fs::create_directory(own / "first/tls");
  EXPECT_EQ(Config::load(link).tls_directory, own / "first/tls");

  ++config.id;
  start_in(own / "first");
  --config.id;
  EXPECT_EQ(Config::load(link).state_directory, own / "first/state") << "where the agent refuses the folder";
  start_in(own / "second");
  EXPECT_EQ(Config::load(link).state_directory, own / "second/state") << "the other is another cluster's";
  start_in(own);
  EXPECT_THAT(error_of([&] { Config::load(link); }), HasSubstr("both hold folders of this cluster"));
  fs::remove_all(own / "second/state");
  fs::create_symlink("../state", own / "second/state");
  EXPECT_EQ(Config::load(link).state_directory, own / "state");
}

TEST_F(ClusterFile, AByteOrderMarkAndWindowsLineEndsChangeNothing) {
  std::string text = "\xEF\xBB\xBF";
  for (const char c : kTop + kMembers) text += c == '\n' ? "\r\n" : std::string(1, c);
  EXPECT_EQ(load(text).members.at(1).name, "h");
}

TEST_F(ClusterFile, RefusalsNameTheirCause) {
  EXPECT_THAT(refusal(kTop + "fanuot = 4\n" + kMembers), HasSubstr("line 3: fanuot is not a known key"));
  EXPECT_THAT(refusal(kTop + kMembers + "fence_program = []\n"),
              HasSubstr("fence_program belongs at the top"));
  EXPECT_THAT(refusal(kTop + "fanout = \"4\"\n" + kMembers), HasSubstr("fanout must be a whole number"));
  EXPECT_THAT(refusal(kTop + "heap_bytes = 600000000000\n" + kMembers), HasSubstr("to 512 GiB"));
  EXPECT_THAT(refusal(kTop + "fanout = 1\n" + kMembers), HasSubstr("fanout must be from 2"));
  EXPECT_THAT(refusal(kTop + kMembers + "[[host]]\nname = \"i\"\nport = 70000\n"), HasSubstr("port must be"));
  EXPECT_THAT(refusal(kTop + kMembers + "[[coordinator]]\nname = \"i\"\nport = 7002\n"),
              HasSubstr("begins with 1, 3 or 5 coordinators"));
  EXPECT_THAT(refusal(kTop + kMembers + "address = \"10.0.0.1\"\n"), HasSubstr("tls_directory must be set"));
  EXPECT_THAT(refusal(kTop + kMembers + "address = \"10.0.0.1:80\"\n"), HasSubstr("must not include a port"));
  EXPECT_THAT(refusal(kTop + "[[coordinator]]\nname = \"../c\"\n[[host]]\n"),
              HasSubstr("name \"../c\" must be"));
  EXPECT_THAT(refusal("version = 2\n"), HasSubstr("version must be 1"));
  EXPECT_THAT(refusal("version = [\n"), HasSubstr("cluster.toml: line"));
  EXPECT_THAT(refusal(std::string("\xFF\xFEv\0e\0", 6)), HasSubstr("UTF-16"));
  EXPECT_THAT(refusal(std::string(5 << 20, '#')), HasSubstr("at most 4 MiB"));
}

TEST_F(ClusterFile, EveryKeySurvivesSavingAndLoading) {
  load(kTop + "max_processors = 9\nhousekeeping_cores = [0, 2]\nmax_waves = 3\nsubmit_period_us = 70\n" +
       kMembers + "housekeeping_cores = [1]\n")
      .save(file_);
  const auto config = Config::load(file_);
  EXPECT_EQ(config.max_processors, 9);
  EXPECT_EQ(config.max_waves, 3);
  EXPECT_EQ(config.submit_period, 70us);
  EXPECT_THAT(config.housekeeping_cores, testing::ElementsAre(0, 2));
  EXPECT_THAT(config.members[1].housekeeping_cores, testing::ElementsAre(1));
}

TEST_F(ClusterFile, AMembersDomainIsClosedFromTheStartUnlessItHoldsAProgramsData) {
  const Options options{.directory = folder_.path()};
  const auto config = load(kTop + "heap_bytes = 16777216\n" + kMembers);
  const auto admits_readers = [&] { return config.open_domain(1, options).membership().admits_readers(); };
  const auto make = [&] {
    Domain::remove(config.members[1].domain, folder_.path());
    return Domain::open(config.members[1].domain, options);
  };
  EXPECT_FALSE(admits_readers());
  const Processor reader(make(), "early");
  EXPECT_FALSE(admits_readers());
  make().region("own", 64);
  EXPECT_TRUE(admits_readers());
}

TEST_F(ClusterFile, ADomainFitsItsReadersAndCommandsAndRefusesWhatItCannotHonour) {
  const Options options{.directory = folder_.path()};
  auto config = load(kTop + "heap_bytes = 16777216\n" + kMembers);
  EXPECT_GE(config.open_domain(0, options).snapshot().max_processors, 4096 + 64);
  config.max_processors = 100;
  EXPECT_EQ(config.open_domain(1, options).snapshot().max_processors, 100 + kProcessorsForCommands);
  const auto refusal_of = [&](auto change) {
    auto changed = config;
    change(changed);
    return error_of([&] { (void)changed.open_domain(1, options); });
  };
  EXPECT_THAT(refusal_of([](Config& each) { each.max_processors = 101; }),
              HasSubstr("max_processors is 101"));
  EXPECT_THAT(refusal_of([](Config& each) { each.heap_bytes *= 2; }), HasSubstr("heap_bytes is 33554432"));
  EXPECT_EQ(refusal_of([](Config& each) { ++each.retired_limit_bytes; }), "nothing was thrown");
  EXPECT_EQ(refusal_of([](Config& each) { each.max_processors = 0; }), "nothing was thrown");
}

TEST_F(ClusterFile, AFolderKeepsItsTokenAndRefusesAnotherCluster) {
  auto config = load(kTop + kMembers);
  const auto token = Folder(config, 1, "").identity().token;
  EXPECT_EQ(Folder(config, 1, "").identity().token, token);
  ++config.id;
  EXPECT_THAT(error_of([&] { Folder(config, 1, ""); }), HasSubstr("another cluster"));
}

TEST_F(ClusterFile, AKeyOfVeryManyPartsIsRefusedHoweverItIsQuoted) {
  for (const std::string part : {"a.", "\"=\".", "'#,'.", R"("\"".)"}) {
    std::string key;
    for (int i = 0; i < 200'000; ++i) key += part;
    for (const std::string before : {"", "# '\n", "x = '''\n''''\n"})
      EXPECT_THAT(error_of([&] { load(before + key + "a = 1\n"); }), HasSubstr("so many parts"));
  }
  EXPECT_NO_THROW(load(kTop + "etcd_program = './././././././././etcd'  # ............\n" + kMembers));
}

TEST(FreePorts, AreNotGivenOutAgainBeforeAnybodyListens) {
  std::vector<std::uint16_t> firsts(100);
  std::ranges::generate(firsts, [] { return find_free_ports(8); });
  std::ranges::sort(firsts);
  EXPECT_EQ(std::ranges::adjacent_find(firsts, [](int first, int next) { return next < first + 8; }),
            firsts.end());
}

}  // namespace
}  // namespace gracetree::cluster
