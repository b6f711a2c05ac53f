#include "tools/study/thread_team.h"

#include <atomic>
#include <barrier>
#include <thread>

namespace tidecp::study {
namespace {

struct Table {
  explicit Table(size_t size) : members(first_nodes(size)), posted(size), barrier(size) {}

  std::vector<NodeId> members;
  std::vector<std::vector<Bytes>> posted;  // posted[from][to]
  std::barrier<> barrier;
  std::atomic<uint64_t> bytes = 0;
  uint64_t collectives = 0;
};

class ThreadTeam final : public Team {
 public:
  ThreadTeam(Table& table, size_t seat) : Team(table.members, seat), table_(table) {}

  std::vector<Bytes> exchange(std::vector<Bytes> outgoing) override {
    table_.posted[seat()] = std::move(outgoing);
    table_.barrier.arrive_and_wait();
    std::vector<Bytes> incoming;
    for (size_t from = 0; from < size(); ++from) {
      incoming.push_back(std::move(table_.posted[from][seat()]));
      if (from != seat()) table_.bytes += incoming.back().size();
    }
    if (is_root()) ++table_.collectives;
    table_.barrier.arrive_and_wait();
    return incoming;
  }

  Bytes reduce(Bytes mine, Merge merge) override {
    std::vector<Bytes> outgoing(size());
    outgoing[0] = std::move(mine);
    std::vector<Bytes> all = exchange(std::move(outgoing));
    for (size_t from = 1; is_root() && from < size(); ++from) {
      all[0] = merge(std::move(all[0]), std::move(all[from]));
    }
    return std::move(all[0]);
  }

  Bytes broadcast(Bytes value) override {
    return std::move(exchange(std::vector<Bytes>(size(), is_root() ? value : Bytes()))[0]);
  }

 private:
  Table& table_;
};

}  // namespace

Traffic run_team(size_t size, absl::FunctionRef<void(Team& team)> member) {
  if (size == 1) {
    SoloTeam team;
    member(team);
    return {};
  }
  Table table(size);
  std::vector<std::thread> threads;
  threads.reserve(size);
  for (size_t seat = 0; seat < size; ++seat) {
    threads.emplace_back([&, seat] {
      ThreadTeam team(table, seat);
      member(team);
    });
  }
  for (std::thread& thread : threads) thread.join();
  return {table.bytes, table.collectives};
}

}  // namespace tidecp::study
