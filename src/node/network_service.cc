#include "node/network_service.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "networks/csv.h"

namespace tidecp::node {
namespace {

// From when a node begins to read a table. Later requests are not held up for it.
constexpr Duration kReadPatience = 5s;
constexpr Duration kSurveyPatience = 60s;
constexpr Duration kRetryPause = 1s;

// Of a node's room. Reading a table takes about four times its size for a moment.
constexpr uint64_t kRoomOneIn = 8;

}  // namespace

NetworkService::NetworkService(const engine::Site& site, Readiness& readiness,
                               const MemoryWatch& memory)
    : env_(site.rpc.env()),
      ledger_(site.ledger),
      objects_(site.objects),
      readiness_(readiness),
      memory_(memory),
      changed_(env_.make_signal()) {}

void NetworkService::start() {
  env_.spawn([this]() LOCKED { read_forever(); });
}

void NetworkService::read_forever() {
  while (true) {
    ledger_.wait_until(table_ ? kNever : env_.now() + kRetryPause,
                       [&]() LOCKED { return wanted() != sought_; });
    if (wanted() != sought_) {
      sought_ = wanted();
      sought_at_ = env_.now();
      table_.reset();
      failure_.clear();
    }
    try {
      const Stored stored = sought_;
      table_ = Shared(stored ? unlocked(env_, [&] { return read(*stored); }) : networks::Table());
    } catch (const Error& error) {
      if (std::exchange(failure_, error.what()).empty() && wanted() == sought_)
        spdlog::warn("cannot read the table of networks yet: {}", failure_);
    }
    changed_->notify();
  }
}

networks::Table NetworkService::read(const ledger::StoredNetworks& stored) {
  const Bytes packed = objects_.open(stored.extent)->read(0, stored.extent.bytes);
  if (checksum(packed) != stored.checksum) throw Error(Code::kCorrupt, "it fails its checksum");
  return networks::parse_csv(decompress(packed)).table;
}

// Whether it has the table that its ledger names.
bool NetworkService::await_table(Time deadline) {
  changed_->wait_until(
      deadline, [&]() LOCKED { return wanted() == sought_ && (table_ || !failure_.empty()); });
  return wanted() == sought_ && table_;
}

std::shared_ptr<const networks::Table> NetworkService::await(uint64_t checksum) {
  if (ledger_.state().networks.checksum() != checksum) ledger_.confirm();
  return await_table(env_.now() + kSurveyPatience) ? table_->pointer() : nullptr;
}

Shared<networks::Table> NetworkService::known() {
  return locked(env_, [&]() LOCKED {
    if (await_table((table_ ? env_.now() : sought_at_) + kReadPatience)) return *table_;
    throw Error(Code::kUnavailable, "this node has not read the table of networks yet{}{}",
                failure_.empty() ? "" : ": ", failure_);
  });
}

Shared<networks::Table> NetworkService::current() {
  env_.locked([&]() LOCKED {
    readiness_.await_arrival();
    ledger_.refuse_if_cut_off();
    ledger_.confirm();
  });
  return known();
}

size_t NetworkService::most_bytes() {
  return locked(env_, [&]() LOCKED {
    uint64_t least = UINT64_MAX;
    for (const uint64_t room : {memory_.room_bytes(), ledger_.state().work.sizing.least_room_bytes})
      least = room == 0 ? least : std::min(least, room);
    return least / kRoomOneIn;
  });
}

NetworkService::Replaced NetworkService::replace(Bytes csv) {
  if (is_replacing_.exchange(true))
    throw Error(Code::kBusy, "this node is storing another table of networks");
  const absl::Cleanup finish = [this] { is_replacing_ = false; };
  env_.locked([&]() LOCKED {
    readiness_.await_quorum();
    readiness_.refuse_if_restoring();
  });
  const size_t most = most_bytes();
  Replaced replaced;
  Stored stored;
  env_.unlocked([&] {
    networks::Parsed parsed = networks::parse_csv(csv, most);
    replaced = {parsed.table.rows(), std::move(parsed.ignored_columns)};
    if (parsed.table.empty()) return;
    csv.clear();
    networks::append_csv(csv, parsed.table);
    const size_t memory_bytes = std::exchange(parsed.table, {}).bytes();
    Bytes packed = compress(std::exchange(csv, {}));
    stored = {.checksum = checksum(packed), .memory_bytes = memory_bytes};
    stored->extent = objects_.write({objects::file_of(std::move(packed))}).front();
  });
  env_.locked([&]() LOCKED {
    ledger_.propose(ledger::ReplaceNetworks{stored});
    if (wanted() != stored)
      throw Error(Code::kUnavailable, "the table came too late, or another came at the same time");
  });
  return replaced;
}

}  // namespace tidecp::node
