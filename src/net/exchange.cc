#include "net/exchange.h"

#include <algorithm>
#include <numeric>

namespace tidecp::net {
namespace {

// A part on its way over the hops.
struct Item {
  size_t from;
  size_t to;
  BytesView bytes;  // Empty in a notice of a large part.

  void write(wire::Writer& writer) const {
    writer.varint(from);
    writer.varint(to);
    writer.put(bytes);
  }
  static Item read(wire::Reader& reader) {
    return {reader.varint(), reader.varint(), reader.raw(reader.count())};
  }
};

void for_each_item(const std::vector<Bytes>& bundles, size_t seats,
                   absl::FunctionRef<void(const Item&)> visit) {
  for (const Bytes& bundle : bundles) {
    for (wire::Reader reader(bundle); !reader.rest().empty();) {
      const auto item = reader.get<Item>();
      if (item.from >= seats || item.to >= seats) throw Error(Code::kCorrupt, "no such seat");
      visit(item);
    }
  }
}

std::vector<Bytes> take_all(std::vector<wire::Writer> writers) {
  std::vector<Bytes> bundles;
  bundles.reserve(writers.size());
  for (wire::Writer& writer : writers) bundles.push_back(writer.take());
  return bundles;
}

std::vector<size_t> seats_between(size_t first, size_t end) {
  std::vector<size_t> seats(end - first);
  std::iota(seats.begin(), seats.end(), first);
  return seats;
}

}  // namespace

std::vector<Bytes> hop(Mailbox& mailbox, std::span<const size_t> receivers,
                       std::vector<Bytes> parcels, std::span<const size_t> senders) {
  const size_t self = mailbox.seat();
  const size_t own = std::ranges::find(receivers, self) - receivers.begin();
  Bytes kept = own < receivers.size() ? std::move(parcels[own]) : Bytes();
  std::vector<Mailbox::Outgoing> outgoing;
  // Each member starts after itself, so that they do not all send to the same one first.
  for (size_t turn = 1; turn <= receivers.size(); ++turn) {
    const size_t i = (own + turn) % receivers.size();
    if (i != own) outgoing.push_back({receivers[i], parcels[i]});
  }
  const Step step = mailbox.send_in_bulk(outgoing);
  parcels.clear();

  std::vector<size_t> others(senders.begin(), senders.end());
  std::erase(others, self);
  std::vector<Bytes> received = mailbox.receive(step, others);
  if (const auto place = std::ranges::find(senders, self); place != senders.end()) {
    received.insert(received.begin() + (place - senders.begin()), std::move(kept));
  }
  return received;
}

std::vector<Bytes> exchange_directly(Mailbox& mailbox, std::vector<Bytes> outgoing) {
  const std::vector<size_t> everyone = seats_between(0, outgoing.size());
  return hop(mailbox, everyone, std::move(outgoing), everyone);
}

Exchanged exchange_by_relays(Mailbox& mailbox, std::span<const Hop> hops,
                             std::vector<Bytes>& outgoing, size_t large_bytes, size_t most_bytes) {
  const size_t self = mailbox.seat();
  const size_t seats = outgoing.size();
  std::vector<Bytes> incoming(seats);
  incoming[self] = std::exchange(outgoing[self], {});

  size_t small_bytes = 0;
  for (const Bytes& part : outgoing) small_bytes += part.size() < large_bytes ? part.size() : 0;
  bool is_complete = small_bytes <= most_bytes;
  std::vector<Mailbox::Outgoing> large;
  std::vector<wire::Writer> by_receiver(hops.front().receivers.size());
  for (size_t turn = 1; is_complete && turn < seats; ++turn) {
    const size_t to = (self + turn) % seats;
    const BytesView part = outgoing[to];
    if (part.empty()) continue;
    const bool is_large = part.size() >= large_bytes;
    if (is_large) large.push_back({to, part});
    by_receiver[hops.front().toward[to]].put(Item{self, to, is_large ? "" : part});
  }
  const Step direct_step = mailbox.send_in_bulk(large);
  if (is_complete) outgoing = std::vector<Bytes>(seats);

  std::vector<Bytes> bundles;
  for (const Hop& leg : hops) {
    by_receiver.resize(leg.receivers.size());
    for_each_item(bundles, seats, [&](const Item& item) {
      if (leg.toward[item.to] >= by_receiver.size()) throw Error(Code::kCorrupt, "wrong relay");
      by_receiver[leg.toward[item.to]].put(item);
    });
    // A bundle's last byte says whether all is complete, as far as its sender knows.
    for (wire::Writer& writer : by_receiver) writer.put(is_complete);
    bundles = hop(mailbox, leg.receivers, take_all(std::exchange(by_receiver, {})), leg.senders);
    for (Bytes& bundle : bundles) {
      if (bundle.empty()) throw Error(Code::kCorrupt, "a bundle lacks its last byte");
      is_complete &= bundle.back() != 0;
      bundle.pop_back();
    }
  }

  std::vector<bool> announced(seats);
  for_each_item(bundles, seats, [&](const Item& item) {
    if (item.to != self) throw Error(Code::kCorrupt, "wrong relay");
    incoming[item.from] = item.bytes;
    announced[item.from] = item.bytes.empty();
  });
  std::vector<size_t> senders;
  for (size_t seat = 0; seat < seats; ++seat) {
    if (announced[seat]) senders.push_back(seat);
  }
  std::vector<Bytes> parts = mailbox.receive(direct_step, senders);
  for (size_t i = 0; i < parts.size(); ++i) incoming[senders[i]] = std::move(parts[i]);
  return {std::move(incoming), is_complete};
}

std::vector<Bytes> scatter_directly(Mailbox& mailbox, std::vector<Bytes> outgoing,
                                    std::span<const size_t> senders) {
  std::vector<Bytes> incoming(outgoing.size());
  const bool sends = std::ranges::binary_search(senders, mailbox.seat());
  std::vector<Bytes> parts =
      hop(mailbox, seats_between(0, sends ? incoming.size() : 0), std::move(outgoing), senders);
  for (size_t i = 0; i < parts.size(); ++i) incoming[senders[i]] = std::move(parts[i]);
  return incoming;
}

std::vector<Bytes> scatter_by_hubs(Mailbox& mailbox, const Hubs& hubs, std::vector<Bytes> outgoing,
                                   std::span<const size_t> senders) {
  const size_t self = mailbox.seat();
  const size_t seats = outgoing.size();
  const bool sends = std::ranges::binary_search(senders, self);
  const std::vector<size_t> served = hubs.served_by(self);

  std::vector<wire::Writer> by_group(sends ? hubs.seats().size() : 0);
  for (size_t to = 0; sends && to < seats; ++to) {
    const Bytes part = std::move(outgoing[to]);
    if (!part.empty()) by_group[hubs.group_of(to)].put(Item{self, to, part});
  }
  std::vector<Bytes> bundles = take_all(std::move(by_group));
  const auto receivers = std::span(hubs.seats()).first(bundles.size());
  bundles = hop(mailbox, receivers, std::move(bundles),
                senders.first(served.empty() ? 0 : senders.size()));
  if (!served.empty()) mailbox.note_relaying();

  std::vector<wire::Writer> by_seat(served.size());
  for_each_item(std::exchange(bundles, {}), seats, [&](const Item& item) {
    if (item.to - served[0] >= served.size()) throw Error(Code::kCorrupt, "wrong relay");
    by_seat[item.to - served[0]].put(item);
  });
  std::vector<Bytes> incoming(seats);
  for_each_item(hop(mailbox, served, take_all(std::move(by_seat)), std::array{hubs.hub_of(self)}),
                seats, [&](const Item& item) { incoming[item.from] = item.bytes; });
  return incoming;
}

Bytes reduce_by_hubs(Mailbox& mailbox, const Hubs& hubs, Bytes mine, Team::Merge merge) {
  const size_t self = mailbox.seat();
  const auto merge_at = [&](size_t receiver, bool sends, std::span<const size_t> senders) {
    std::vector<Bytes> values = hop(mailbox, std::span(&receiver, sends ? 1 : 0),
                                    std::vector(1, std::exchange(mine, {})), senders);
    for (size_t i = 0; i < values.size(); ++i)
      mine = i == 0 ? std::move(values[i]) : merge(std::move(mine), std::move(values[i]));
  };
  const std::vector<size_t> served = hubs.served_by(self);
  merge_at(hubs.hub_of(self), true, served);
  if (!served.empty()) mailbox.note_relaying();
  merge_at(0, !served.empty(), std::span(hubs.seats()).first(self == 0 ? hubs.seats().size() : 0));
  return mine;
}

Bytes broadcast_by_hubs(Mailbox& mailbox, const Hubs& hubs, Bytes value) {
  const size_t self = mailbox.seat();
  const auto pass_on = [&](std::optional<size_t> sender, std::vector<size_t> receivers) {
    if (sender) value = mailbox.take_from(*sender);
    std::erase_if(receivers, [&](size_t seat) { return seat == self || seat == 0; });
    mailbox.pass_on(receivers, value);
  };
  const size_t hub = hubs.hub_of(self);
  pass_on(self != 0 && self == hub ? std::optional<size_t>(0) : std::nullopt,
          self == 0 ? hubs.seats() : std::vector<size_t>());
  pass_on(self != 0 && self != hub ? std::optional(hub) : std::nullopt, hubs.served_by(self));
  return value;
}

}  // namespace tidecp::net
