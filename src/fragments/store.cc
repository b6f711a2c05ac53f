#include "fragments/store.h"

#include <absl/container/flat_hash_set.h>

#include "fragments/messages.h"
#include "fragments/reader.h"
#include "fragments/shelf.h"
#include "fragments/writer.h"

namespace tidecp::fragments {
namespace {

// By then its writer has most likely gone on without this node.
constexpr Duration kStripeOverdue = 5s;

template <Patience kPatience>
void serve_puts(net::Rpc& rpc, BootId boot, Shelf& shelf) {
  rpc.serve_together<Put<kPatience>>(
      [boot, &shelf](std::vector<Put<kPatience>> puts) {
        std::vector<bool> stored;
        std::vector<Record> records;
        for (Put<kPatience>& put : puts) {
          stored.push_back(put.boot == boot);
          if (stored.back()) std::ranges::move(put.records, std::back_inserter(records));
        }
        shelf.put(std::move(records), kPatience);
        return stored;
      },
      kPatience == Patience::kQuick ? kStripeOverdue : Duration::max());
}

void serve_gets(net::Rpc& rpc, Shelf& shelf) {
  rpc.serve<Get>([&shelf](NodeId /*from*/, const Get& get) {
    Get::Reply fragments;
    size_t bytes = 0;
    for (const FragmentId id : get.fragments) {
      std::optional<Bytes> fragment = shelf.get(id);
      bytes += fragment ? fragment->size() : 0;
      // Any one fragment fits, since it came in a message.
      if (bytes > kMaxMessageBytes / 2 && !fragments.empty()) break;
      fragments.push_back(std::move(fragment));
    }
    return fragments;
  });
}

absl::flat_hash_set<uint64_t> to_set(std::span<const ObjectId> objects) {
  absl::flat_hash_set<uint64_t> set(objects.size());
  for (const ObjectId object : objects) set.insert(object.value);
  return set;
}

}  // namespace

struct Store::Parts {
  net::Rpc& rpc;
  BootId boot;
  Shelf shelf;
  Writer writer{rpc};
  Laggards slow_to_read{rpc};  // Apart from the writer's, so that a hedged read never lowers k.
  std::function<bool(ObjectId)> is_held = [](ObjectId) { return false; };
};

Store::Store(net::Rpc& rpc, BootId boot, Options options)
    : parts_(new Parts{rpc, boot, Shelf(rpc.env(), options)}) {}

Store::~Store() = default;

void Store::start() {
  parts_->shelf.start();
  serve_puts<Patience::kQuick>(parts_->rpc, parts_->boot, parts_->shelf);
  serve_puts<Patience::kThorough>(parts_->rpc, parts_->boot, parts_->shelf);
  serve_gets(parts_->rpc, parts_->shelf);
}

// The targets are copied, because the caller's may change while the write waits.
Receipt Store::write(const Targets& targets, size_t segments,
                     absl::FunctionRef<Bytes(size_t)> produce, Patience patience) {
  return parts_->writer.write(Targets(targets), segments, produce, patience);
}

double Store::expansion(const Targets& targets, Patience patience) const {
  return parts_->writer.expansion(targets, patience);
}

Bytes Store::read(const Receipt& receipt, size_t segment) {
  const SegmentRef ref{&receipt, segment};
  return std::move(read({&ref, 1}).front());
}

std::vector<Bytes> Store::read(std::span<const SegmentRef> segments) {
  return read_segments(parts_->rpc, parts_->slow_to_read, segments);
}

std::vector<ObjectId> Store::audit(std::span<const Receipt> receipts) const {
  std::vector<ObjectId> lacking;
  for (const Receipt& receipt : receipts) {
    if (receipt.holders.contains(parts_->rpc.self()) &&
        parts_->shelf.count_fragments(receipt.id) < receipt.segments) {
      lacking.push_back(receipt.id);
    }
  }
  return lacking;
}

void Store::proofread() { parts_->shelf.scrub_all(/*is_paced=*/false); }

Duration Store::storing_for() const {
  return parts_->rpc.oldest_wait(Put<Patience::kQuick>::kKind);
}

void Store::doubt(NodeId node) { parts_->slow_to_read.add(node); }

void Store::on_damage(std::function<void(ObjectId)> callback) {
  parts_->shelf.on_damage(std::move(callback));
}

bool Store::has_damage() const { return parts_->shelf.has_damage(); }

bool Store::has_unread() const { return parts_->shelf.has_unread(); }

void Store::give_up_unread() { parts_->shelf.give_up_unread(); }

void Store::drop(std::span<const ObjectId> objects) {
  const auto dropped = to_set(objects);
  parts_->shelf.drop_if([&](ObjectId id, Era /*era*/) { return dropped.contains(id.value); });
}

void Store::keep_only(std::span<const ObjectId> live, Era unknown_before) {
  const auto kept = to_set(live);
  parts_->shelf.drop_if([&](ObjectId id, Era era) {
    return era < unknown_before && !kept.contains(id.value) && !parts_->is_held(id);
  });
}

void Store::also_keep(std::function<bool(ObjectId)> is_held) {
  parts_->is_held = std::move(is_held);
}

uint64_t Store::used_bytes() const { return parts_->shelf.used_bytes(); }

bool Store::fails_writes() const { return parts_->shelf.fails_writes(); }

bool Store::has_room() { return parts_->shelf.has_room(); }
bool Store::has_room_to_rewrite() { return parts_->shelf.has_room_to_rewrite(); }
uint64_t Store::room_bytes() { return parts_->shelf.room_bytes(); }
void Store::keep_free(uint64_t bytes) { parts_->shelf.keep_free(bytes); }
uint64_t Store::spare_bytes() { return parts_->shelf.spare_bytes(); }

}  // namespace tidecp::fragments
