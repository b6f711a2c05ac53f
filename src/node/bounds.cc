#include "node/bounds.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"

namespace tidecp::node {
namespace {

constexpr const char* kFileName = "staleness";
constexpr uint32_t kFormat = 1;

constexpr Duration kTick = 100ms;
constexpr Duration kSavePeriod = 2s;
constexpr Duration kIdleSavePeriod = 30s;
constexpr Duration kPeerPatience = 2s;
constexpr Duration kBorrowPeriod = 10s;
constexpr size_t kFirstPeers = 5;
constexpr size_t kPeersInBackground = 8 * kFirstPeers;

struct AskStaleness {
  static constexpr net::MessageKind kKind = 70;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = std::optional<Duration>;
  ledger::StripeNumber through = 0;
};

// The file is a format, a checksum, and this as a string.
struct Readings {
  uint64_t clock = 0;
  std::map<ledger::StripeNumber, Duration> complete_at;  // Since the clock's epoch.
};

}  // namespace

Bounds::Bounds(net::Rpc& rpc, ledger::Ledger& ledger)
    : rpc_(rpc), env_(rpc.env()), ledger_(ledger) {
  rpc.serve<AskStaleness>(
      [this](NodeId, const AskStaleness& ask) { return ledger_.staleness(ask.through); });
}

void Bounds::start() {
  env_.spawn([this] {
    load();
    env_.spawn([this] { save_forever(); });
    borrow_forever();
  });
}

void Bounds::load() {
  try {
    if (std::ranges::count(env_.disk().list(), kFileName) == 0) return;
    const std::shared_ptr<File> file = env_.disk().open_vital(kFileName);
    const Bytes bytes = file->read(0, file->size());
    wire::Reader reader(bytes);
    reader.format("the bounds on staleness", kFormat, kFormat);
    const auto sum = reader.get<uint64_t>();
    const auto content = reader.get<Bytes>();
    if (checksum(content) != sum) throw Error(Code::kCorrupt, "the checksum is wrong");
    const auto readings = wire::decode<Readings>(content);
    if (readings.clock == 0 || readings.clock != env_.clock_id()) return;
    for (const auto& [through, at] : readings.complete_at) {
      if (Time(at) <= env_.now()) ledger_.note_complete(through, Time(at));
    }
  } catch (const Error& error) {
    spdlog::debug("could not read the bounds on staleness: {}", error.what());
  }
}

// The newest comes first. Its bound serves for the versions to come.
std::vector<ledger::StripeNumber> Bounds::wanted() const {
  const ledger::State& state = ledger_.state();
  std::vector<ledger::StripeNumber> stripes = {state.catalog.last()};
  for (const auto& [version, retained] : state.versions.retained | std::views::reverse) {
    if (retained.published->through != stripes.back()) {
      stripes.push_back(retained.published->through);
    }
  }
  return stripes;
}

// An old file gives looser bounds, which are as true. It is never synced, since a reboot voids it.
void Bounds::save_forever() {
  ledger_.wait_until(kNever, [this] { return ledger_.consensus().caught_up(); });
  std::vector<ledger::StripeNumber> saved;
  for (Time saved_at = env_.now();; env_.sleep(saved.empty() ? kTick : kSavePeriod)) {
    Readings readings{env_.clock_id()};
    std::vector<ledger::StripeNumber> known;
    for (const ledger::StripeNumber through : wanted()) {
      const Time now = env_.now();
      const std::optional<Duration> age = ledger_.staleness(through);
      if (!age) break;
      readings.complete_at[through] = (now - *age).time_since_epoch();
      known.push_back(through);
    }
    if (known.empty() || (known == saved && env_.now() < saved_at + kIdleSavePeriod)) continue;
    saved = std::move(known);
    saved_at = env_.now();
    const Bytes content = wire::encode(readings);
    try {
      env_.disk().open_vital(kFileName)->write(
          0, wire::encode(kFormat) + wire::encode(std::pair(checksum(content), content)));
    } catch (const Error& error) {
      spdlog::debug("could not save the bounds on staleness: {}", error.what());
    }
  }
}

// Where nobody has a version's bound, nobody has that of an older one.
void Bounds::borrow_forever() {
  const ledger::State& state = ledger_.state();
  ledger_.wait_until(kNever,
                     [&] { return ledger_.consensus().caught_up() && state.work.attempt != 0; });
  for (;; env_.sleep(kBorrowPeriod + 100ms * state.roster.members.size())) {
    for (const ledger::StripeNumber through : wanted()) {
      if (!borrow(through, kPeerPatience, kPeersInBackground)) break;
    }
    settled_ = true;
  }
}

// Most peers can tell, so it asks a few at first.
bool Bounds::borrow(ledger::StripeNumber through, Duration patience, size_t most_peers) {
  if (ledger_.staleness(through)) return true;
  const std::vector<NodeId> workers = *ledger_.state().work.workers;
  const size_t peers = std::min(most_peers, workers.size());
  for (size_t next = 0, end = kFirstPeers; next < peers; end *= 8) {
    const Time asked_at = env_.now();
    net::Calls<AskStaleness> calls(rpc_);
    for (; next < std::min(end, peers); ++next) calls.add(workers[next], {through});
    if (const std::optional<Duration> age = calls.first_useful(asked_at + patience)) {
      ledger_.note_complete(through, asked_at - *age - *age / 100);  // Its clock may run slow.
      return true;
    }
  }
  return false;
}

}  // namespace tidecp::node
