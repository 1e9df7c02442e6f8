// Swaps versions in this process's own memory, through <gracetree/rcu.hpp> (role "rcu") or the C interface
// (role "c"). It writes the same record as the one-host client, and runs until its standard input closes.
#include <gracetree/gracetree.h>

#include <gracetree/rcu.hpp>

#include "host.hpp"

namespace gracetree::audit {
namespace {

struct Retired {
  const Client& client;
  Version* version;
  Word retirement;

  // The memory is never reused, so that a late reader finds the broken seal.
  void free() const {
    client.saw_free({.bytes = std::as_writable_bytes(std::span{version, 1}), .note = {retirement}});
  }
};

// Each interface is made, used and destroyed by one thread.
struct StandardInterface {
  StandardInterface(gracetree_domain*, const std::string&) {}
  static void lock() { rcu_default_domain().lock(); }
  static void unlock() { rcu_default_domain().unlock(); }
  static Word retire(const Retired& retired) {
    rcu_retire(retired.version, [retired](Version*) { retired.free(); });
    return 0;
  }
  static Word wait(Wait kind) {
    kind == Wait::barrier ? rcu_barrier() : rcu_synchronize();
    return 0;
  }
};

class CInterface {
 public:
  CInterface(gracetree_domain* domain, const std::string& name)
      : domain_(domain), processor_(gracetree_register(domain, name.c_str()), gracetree_unregister) {}
  void lock() { gracetree_lock(processor_.get()); }
  void unlock() { gracetree_unlock(processor_.get()); }
  Word retire(const Retired& retired) {
    const auto run = [](void* argument) {
      std::unique_ptr<Retired>(static_cast<Retired*>(argument))->free();
    };
    return gracetree_call(domain_, run, new Retired(retired), 0);
  }
  Word wait(Wait kind) {
    return kind == Wait::barrier ? gracetree_barrier(processor_.get())
                                 : gracetree_synchronize(processor_.get());
  }

 private:
  gracetree_domain* domain_;
  std::unique_ptr<gracetree_processor, void (*)(gracetree_processor*)> processor_;
};

template <class Interface>
class Swapper {
 public:
  explicit Swapper(Client& client) : client_(client), ledger_(map_file<Ledger>(client.folder() / "ledger")) {}

  void run() {
    for (Word left = client_.number("bystanders"); left > 0; --left) {
      client_.spawn([this](Word) {
        Interface interface(domain_, "bystander");
        interface.lock();
        interface.unlock();
        client_.sleep_until_stopped();
      });
    }
    for (int i = 0; i < 5; ++i) client_.spawn([this, i](Word) { repeat(1 + i, &Swapper::read); });
    for (int i = 0; i < 2; ++i) client_.spawn([this, i](Word) { repeat(6 + i, &Swapper::write); });
    client_.spawn([this](Word) { repeat(8, &Swapper::wait); });
    client_.record().note("ready", 0);
    for (Order order; order.read();) {
    }
    client_.stop();
    Event& event = client_.record().call("wait", 0, {word(Wait::barrier)});
    event.finish(Interface(domain_, "closer").wait(Wait::barrier));
  }

 private:
  // In threads that come and go.
  void repeat(Word thread, void (Swapper::*step)(Interface&, Word, Dice&)) {
    for (Dice dice = client_.dice(thread); client_.running();) {
      std::thread([&] {
        Interface interface(domain_, client_.name_of(thread));
        for (Word left = dice.below(100); left > 0; --left, sleep_us(dice.below(300)))
          (this->*step)(interface, thread, dice);
      }).join();
    }
  }

  void read(Interface& interface, Word thread, Dice& dice) {
    interface.lock();
    const auto load = [this](const Version* parent) { return parent != nullptr ? nullptr : current_.load(); };
    client_.section(thread, load, [&] {
      interface.lock();
      interface.unlock();
      dice.one_in(20) ? sleep_us(dice.below(3000)) : spin_us(dice.below(50));
    });
    interface.unlock();
  }

  void write(Interface& interface, Word thread, Dice&) {
    const Word id = ++ledger_.issued;
    Event& event = client_.record().call("retire", thread, {id, word(Retirement::closure)});
    const Retired retired{client_, current_.exchange(new Version(id)), id};
    if (client_.planted("early-free")) retired.free();
    event.finish(client_.planted("early-free") ? 0 : interface.retire(retired));
  }

  void wait(Interface& interface, Word thread, Dice& dice) {
    const Wait kind = dice.one_in(2) ? Wait::barrier : Wait::normal;
    Event& event = client_.record().call("wait", thread, {word(kind)});
    event.finish(interface.wait(kind));
  }

  Client& client_;
  Ledger& ledger_;
  gracetree_domain* domain_ = gracetree_open(nullptr, nullptr);
  std::atomic<Version*> current_{new Version(0)};
};

}  // namespace
}  // namespace gracetree::audit

int main(int count, char** arguments) {
  using namespace gracetree::audit;
  Client client(count, arguments);
  client.text("role") == "c" ? Swapper<CInterface>(client).run() : Swapper<StandardInterface>(client).run();
  // The client's heartbeat is still running, so it may not be destroyed.
  std::_Exit(0);
}
