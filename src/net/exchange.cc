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
  const Step direct_step = mailbox.send_in_bulk(large);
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

std::vector<Bytes> scatter_directly(Mailbox& mailbox, std::vector<Bytes> outgoing,
                                    std::span<const size_t> senders) {
  std::vector<Bytes> incoming(outgoing.size());
  const bool sends = std::ranges::binary_search(senders, mailbox.seat());
  std::vector<Bytes> parts =
      hop(mailbox, seats_between(0, sends ? incoming.size() : 0), std::move(outgoing), senders);
  for (size_t i = 0; i < parts.size(); ++i) incoming[senders[i]] = std::move(parts[i]);
  return incoming;
}

std::vector<Bytes> scatter_by_rows(Mailbox& mailbox, const Lattice& grid,
                                   std::vector<Bytes> outgoing, std::span<const size_t> senders) {
  const size_t self = mailbox.seat();
  const size_t seats = outgoing.size();
  const std::vector<size_t> dealers = grid.dealers();
  const bool sends = std::ranges::binary_search(senders, self);
  const std::span dealer(&dealers[grid.row_of(self)], 1);
  const bool deals = dealer[0] == self;

  std::vector<wire::Writer> by_row(sends ? dealers.size() : 0);
  for (size_t to = 0; sends && to < seats; ++to) {
    const Bytes part = std::move(outgoing[to]);
    if (!part.empty()) by_row[grid.row_of(to)].put(Item{self, to, part});
  }
  std::vector<Bytes> bundles = take_all(std::move(by_row));
  const auto receivers = std::span(dealers).first(bundles.size());
  bundles = hop(mailbox, receivers, std::move(bundles), senders.first(deals ? senders.size() : 0));

  const size_t first = grid.row_of(self) * grid.row_length();
  const auto row = seats_between(first, deals ? std::min(first + grid.row_length(), seats) : first);
  std::vector<wire::Writer> by_seat(row.size());
  for_each_item(std::exchange(bundles, {}), seats, [&](const Item& item) {
    if (item.to - first >= row.size()) throw Error(Code::kCorrupt, "wrong relay");
    by_seat[item.to - first].put(item);
  });
  std::vector<Bytes> incoming(seats);
  for_each_item(hop(mailbox, row, take_all(std::move(by_seat)), dealer), seats,
                [&](const Item& item) { incoming[item.from] = item.bytes; });
  return incoming;
}

}  // namespace tidecp::net
