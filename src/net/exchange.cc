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
  const Step step = mailbox.send(outgoing);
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
  std::vector<size_t> everyone(outgoing.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  return hop(mailbox, everyone, std::move(outgoing), everyone);
}

std::vector<Bytes> exchange_by_relays(Mailbox& mailbox, std::span<const Hop> hops,
                                      std::vector<Bytes> outgoing, size_t large_bytes) {
  const size_t self = mailbox.seat();
  const size_t seats = outgoing.size();
  std::vector<Bytes> incoming(seats);
  incoming[self] = std::exchange(outgoing[self], {});

  std::vector<Mailbox::Outgoing> large;
  std::vector<wire::Writer> by_receiver(hops.front().receivers.size());
  for (size_t turn = 1; turn < seats; ++turn) {
    const size_t to = (self + turn) % seats;
    const BytesView part = outgoing[to];
    if (part.empty()) continue;
    const bool is_large = part.size() >= large_bytes;
    if (is_large) large.push_back({to, part});
    by_receiver[hops.front().toward[to]].put(Item{self, to, is_large ? "" : part});
  }
  const Step direct_step = mailbox.send(large);
  outgoing.clear();

  std::vector<Bytes> bundles;
  for (const Hop& leg : hops) {
    by_receiver.resize(leg.receivers.size());
    for_each_item(bundles, seats, [&](const Item& item) {
      if (leg.toward[item.to] >= by_receiver.size()) throw Error(Code::kCorrupt, "wrong relay");
      by_receiver[leg.toward[item.to]].put(item);
    });
    bundles = hop(mailbox, leg.receivers, take_all(std::exchange(by_receiver, {})), leg.senders);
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
  return incoming;
}

}  // namespace tidecp::net
