#include "net/router.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace tidecp::net {
namespace {

constexpr MessageKind kFreight = 2;  // Then some items.

constexpr struct {
  Duration pooling = 100ms;
  Duration gathering = 20ms;
  size_t full_load_bytes = 256 << 10;

  // A receiver that has this much waiting for it is not reading. A node that spreads a message sees
  // only its own queue, so its carrier must stop.
  size_t most_queued_bytes = 64 << 20;

  Duration between_logged_drops = 10s;
} kPolicy;

bool invites_answers(Manner manner) {
  return manner == Manner::kSpread || manner == Manner::kPooled;
}

bool avoids_detours(Manner manner) { return manner >= Manner::kDetoured; }

}  // namespace

// A message on its way by a carrier. It borrows its bytes.
struct Router::Item {
  Manner manner;
  NodeId from;
  absl::InlinedVector<NodeId, 1> to;
  BytesView bytes;

  static Item read(wire::Reader& reader) {
    Item item{reader.get<Manner>(), checked_id(reader.get<NodeId>())};
    if (item.manner > Manner::kKnocking) throw Error(Code::kCorrupt, "there is no such manner");
    for (size_t left = reader.count(); left > 0; --left) {
      item.to.push_back(checked_id(reader.get<NodeId>()));
    }
    item.bytes = reader.raw(reader.count());
    return item;
  }

  Bytes alone() const {
    wire::Writer writer;
    writer.put(kFreight);
    writer.put(*this);
    return writer.take();
  }
};

Router::Router(Env& env, NodeId self, const Topology& topology, Receiver receiver)
    : env_(env),
      self_(self),
      topology_(topology),
      receiver_(std::move(receiver)),
      detours_(env, [this](NodeId to, const Path& path,
                           Bytes knock) { send(to, path, std::move(knock)); }),
      pieces_(env, topology.most_whole_bytes, std::bind_front(&Router::transmit_whole, this),
              std::bind_front(&Router::queued_in_network, this),
              std::bind_front(&Router::note_drop, this)),
      timer_moved_(env.make_signal()) {
  env.network().set_receiver([this](NodeId from, Lane lane, Bytes message) {
    if (from < kMaxNodes) receive(from, {lane}, std::move(message));
  });
  env.network().set_drop_handler([this](NodeId to, Lane lane, Drop cause) {
    if (cause == Drop::kQueueFull) return note_drop(to, "too much is queued for it");
    // A peer that is merely down is no news.
    if (cause == Drop::kConnectionBroke) note_drop(to, "the connection broke");
    on_broken_connection_(to, lane);
  });
}

void Router::note_drop(NodeId peer, std::string_view cause) {
  const bool is_due = drop_logged_at_ < env_.now() - kPolicy.between_logged_drops;
  if (is_due) drop_logged_at_ = env_.now();
  spdlog::log(is_due ? spdlog::level::info : spdlog::level::debug,
              "dropped messages of node {}: {} ({} drops since the start)", peer, cause, ++drops_);
}

void Router::relay_through(std::vector<NodeId> ascending) {
  relays_ = std::move(ascending);
  grid_ = Lattice(relays_.size());
  check(!is_off_grid(self_), "a node is on its own grid");
}

bool Router::may_carry(NodeId node) const {
  return trusted_.empty() || std::ranges::binary_search(trusted_, node);
}

bool Router::is_off_grid(NodeId peer) const {
  return !relays_.empty() && !std::ranges::binary_search(relays_, peer);
}

Path Router::path_to(NodeId peer, Lane lane, Route route) const {
  if (route == Route::kDirect || relays_.empty() || is_off_grid(peer)) return {lane};
  const auto seat = [this](NodeId node) {
    return std::ranges::lower_bound(relays_, node) - relays_.begin();
  };
  if (route == Route::kByHub) return {lane, relays_[grid_.hub(seat(peer))], Manner::kPooled};
  const NodeId relay = relays_[grid_.relay(seat(self_), seat(peer))];
  if (relay == self_ || relay == peer) return {lane};
  // In a checkpoint or a recovery, the relay's whole row has requests for the same peers at once.
  return {lane, relay, lane == Lane::kBulk ? Manner::kPooled : Manner::kRelayed};
}

size_t Router::queued_bytes(NodeId to, Lane lane) const {
  return pieces_.waiting_bytes({to, lane}) + queued_in_network({to, lane});
}

size_t Router::queued_in_network(Link link) const {
  const auto [to, lane] = link;
  return env_.network().queued_bytes(detours_.helper_for(to).value_or(to), lane);
}

void Router::send(NodeId to, const Path& path, Bytes message) {
  if (path.carrier) return send({&to, 1}, path, message);
  if (avoids_detours(path.manner)) return env_.network().send(to, path.lane, std::move(message));
  transmit(to, path.lane, std::move(message));
}

void Router::send(std::span<const NodeId> to, const Path& path, BytesView message) {
  const NodeId carrier = path.carrier.value();
  const Item item{path.manner, self_, {to.begin(), to.end()}, message};
  if (avoids_detours(path.manner)) return env_.network().send(carrier, path.lane, item.alone());
  together([&] {
    if (carrier != self_) return hold({carrier, path.lane}, item, 0s);
    for (const NodeId one : to) pass_on(one, path.lane, item);
  });
}

void Router::together(absl::FunctionRef<void()> sends) {
  {
    ++open_batches_;
    const absl::Cleanup close = [this] { --open_batches_; };
    sends();
  }
  if (open_batches_ == 0) release_due();
}

void Router::transmit(NodeId to, Lane lane, Bytes message) {
  pieces_.send({to, lane}, std::move(message));
}

// Over one link, or round it.
void Router::transmit_whole(Link link, Bytes message) {
  const auto [to, lane] = link;
  const std::optional<NodeId> helper = detours_.use_helper_for(to);
  if (!helper) return env_.network().send(to, lane, std::move(message));
  env_.network().send(*helper, lane, Item{Manner::kDetoured, self_, {to}, message}.alone());
}

void Router::receive(NodeId from, const Path& back, Bytes message) {
  try {
    wire::Reader reader(message);
    const auto kind = reader.get<MessageKind>();
    if (!back.carrier) heard_[from] = env_.now();
    if (kind == kFreight) return together([&] { unload(from, back, reader.rest()); });
    if (kind == Detours::kKnock) return detours_.hear(from, back, reader.rest());
    if (kind == Pieces::kPiece) {
      auto whole = pieces_.receive({from, back.lane}, reader.rest());
      if (whole) receive(from, back, *std::move(whole));
      return;
    }
    receiver_(from, back, std::move(message));
  } catch (const Error& error) {
    spdlog::warn("dropped a message from node {}: {}", from, error.what());
  }
}

// An item has one carrier. The only freight within freight is that which goes round a cut link, on
// its way to or from the carrier. So nothing can circle, or nest without end.
void Router::unload(NodeId neighbour, const Path& back, BytesView freight) {
  size_t invited = 0;
  for (wire::Reader reader(freight); !reader.rest().empty();) {
    const auto item = reader.get<Item>();
    if (back.carrier && (back.manner != Manner::kDetoured || avoids_detours(item.manner))) {
      throw Error(Code::kCorrupt, "freight holds other freight");
    }
    const bool is_carrier = item.from == neighbour;
    const bool gathers = invites_answers(item.manner);
    if (is_carrier && gathers)
      expected_answers_[{neighbour, back.lane}] = invited += item.to.size();
    for (const NodeId to : item.to) {
      if (to == self_) {
        if (item.manner != Manner::kGathered) heard_[item.from] = env_.now();
        // Its sender has given up on the link, which this end may not have noticed.
        if (item.manner == Manner::kDetoured && !detours_.helper_for(item.from))
          detours_.search_again(item.from);
        const Path retraced{back.lane, is_carrier ? self_ : neighbour,
                            gathers ? Manner::kGathered : item.manner};
        receive(item.from, retraced, Bytes(item.bytes));
      } else if (is_carrier) {
        pass_on(to, back.lane, item);
      }
    }
  }
}

void Router::pass_on(NodeId to, Lane lane, const Item& item) {
  const Item single{item.manner, item.from, {to}, item.bytes};
  switch (item.manner) {
    case Manner::kSpread:
      if (queued_bytes(to, lane) > kPolicy.most_queued_bytes)
        return note_drop(to, "too much is queued for it");
      [[fallthrough]];
    case Manner::kRelayed:
      return hold({to, lane}, single, 0s);
    case Manner::kPooled: {
      // A sender that has the link to itself may be reading one thing after another.
      const bool is_alone = std::exchange(last_pooled_[{to, lane}], item.from) == item.from;
      return hold({to, lane}, single, is_alone ? 0s : kPolicy.pooling);
    }
    case Manner::kGathered: {
      const bool is_last = ++loads_[{to, lane}].answers >= expected_answers_[{to, lane}];
      return hold({to, lane}, single, is_last ? 0s : kPolicy.gathering);
    }
    case Manner::kDetoured:
      return env_.network().send(to, lane, single.alone());
    case Manner::kKnocking:
      if (const auto open = detours_.open_lane(to)) env_.network().send(to, *open, single.alone());
  }
}

void Router::hold(Link link, const Item& item, Duration longest) {
  Load& load = loads_[link];
  if (load.freight.size() == 0) load.freight.put(kFreight);
  load.freight.put(item);
  load.due = std::min(load.due, env_.now() + longest);
  if (load.freight.size() < kPolicy.full_load_bytes) return;
  transmit(link.first, link.second, loads_.extract(link).mapped().freight.take());
}

void Router::release_due() {
  const Time now = env_.now();
  Time next = kNever;
  for (auto entry = loads_.begin(); entry != loads_.end();) {
    auto& [link, load] = *entry;
    if (load.due > now) {
      next = std::min(next, load.due);
      ++entry;
    } else {
      transmit(link.first, link.second, load.freight.take());
      entry = loads_.erase(entry);
    }
  }
  if (next >= timer_due_.value_or(kNever)) return;
  if (std::exchange(timer_due_, next)) return timer_moved_->notify();
  env_.spawn([this] { release_in_time(); });
}

void Router::release_in_time() {
  while (env_.now() < *timer_due_) timer_moved_->wait(*timer_due_);
  timer_due_.reset();
  release_due();
}

}  // namespace tidecp::net
