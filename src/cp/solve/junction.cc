#include "cp/solve/junction.h"

#include <algorithm>
#include <ranges>

#include "base/parallel.h"
#include "factors/packing.h"
#include "tensor/columns/loops.h"
#include "tensor/entries/entries.h"

namespace tidecp::cp {
namespace {

using tensor::Index;
using tensor::LabelSet;
using tensor::Matrix;
using tensor::Subset;

constexpr size_t kChunkKeys = 8192;

void fetch_ahead(const Matrix& matrix, std::span<const Index> rows, size_t k) {
  constexpr size_t kAhead = 8;
  if (k + kAhead >= rows.size()) return;
  const float* row = matrix.row(rows[k + kAhead]).data();
  for (size_t r = 0; r < matrix.stride(); r += Matrix::kPadding) __builtin_prefetch(row + r);
}

// Sends the nonzero rows of a matrix. Most are zeros, so it finds the others in one scan.
class Sender {
 public:
  explicit Sender(const Matrix& matrix, const Subset* subset = nullptr)
      : matrix_(matrix), subset_(subset), nonzero_(LabelSet::nonzero(matrix)) {}

  // The distances between the listed rows that are sent, then a zero, then those rows.
  void write(wire::Writer& writer, std::span<const Index> list) const {
    Indexes rows;
    size_t distance = 0;
    for (const Index i : list) {
      ++distance;
      const Index row = subset_ != nullptr ? (*subset_)[i] : i;
      if (!nonzero_.contains(row)) continue;
      writer.varint(std::exchange(distance, 0));
      rows.push_back(row);
    }
    writer.varint(0);
    for (size_t k = 0; k < rows.size(); ++k) {
      fetch_ahead(matrix_, rows, k);
      factors::write_row(writer, matrix_.row(rows[k]).data(), matrix_.cols());
    }
  }

 private:
  const Matrix& matrix_;
  const Subset* subset_;
  LabelSet nonzero_;
};

// The listed rows that were sent.
Indexes read_indexes(wire::Reader& reader, std::span<const Index> list) {
  Indexes rows;
  size_t passed = 0;
  while (const uint64_t distance = reader.varint()) {
    if (distance > list.size() - passed) throw Error(Code::kCorrupt, "a row was not asked for");
    passed += distance;
    rows.push_back(list[passed - 1]);
  }
  return rows;
}

Parcel read_parcel(wire::Reader& reader, std::span<const Index> list, size_t cols) {
  Parcel parcel{read_indexes(reader, list)};
  parcel.rows.resize(std::min(parcel.labels.size() * (factors::mask_words(cols) + cols),
                              reader.rest().size() / sizeof(factors::Word)));
  size_t words = 0;
  for (size_t left = parcel.labels.size(); left > 0; --left) {
    words += factors::read_packed_row(reader, cols, parcel.rows.data() + words);
  }
  parcel.rows.resize(words);
  // A message may hold many parcels, and each had room for all that was left of it.
  if (2 * words < parcel.rows.capacity()) parcel.rows.shrink_to_fit();
  return parcel;
}

std::vector<Bytes> write_each(size_t rows, size_t parts,
                              absl::FunctionRef<void(wire::Writer&, size_t)> write) {
  std::vector<Bytes> written(parts);
  for_each_part(rows, parts, [&](size_t part) {
    wire::Writer writer;
    write(writer, part);
    written[part] = writer.take();
  });
  return written;
}

// The rows that are in use, by link.
template <class LinkOf>
std::vector<Indexes> deal(const Junction::Wanted& wanted, size_t links, LinkOf link_of) {
  const auto& [keys, used] = wanted;
  const auto row_at = [&](size_t place) -> Index { return used ? (*used)[place] : place; };
  std::vector<uint16_t> chosen(used ? used->size() : keys.size());
  parallel_for(tensor::divide_up(chosen.size(), kChunkKeys), [&](size_t chunk, int /*slot*/) {
    size_t place = chunk * kChunkKeys;
    for (uint16_t& link : tensor::slice(chosen, place, kChunkKeys)) {
      link = std::min<size_t>(link_of(keys[row_at(place++)]), links);
    }
  });
  std::vector<size_t> counts(links + 1);
  for (const uint16_t link : chosen) ++counts[link];
  if (counts[links] > 0) throw Error(Code::kCorrupt, "a key came to the wrong relay");
  std::vector<Indexes> rows(links);
  for (size_t link = 0; link < links; ++link) rows[link].reserve(counts[link]);
  for (size_t place = 0; place < chosen.size(); ++place)
    rows[chosen[place]].push_back(row_at(place));
  return rows;
}

// The same as Dictionary::add(). Known keys are found on all threads.
Indexes number(tensor::Dictionary& numbers, std::span<const Key> keys) {
  Indexes indexes(keys.size());
  parallel_for(tensor::divide_up(keys.size(), kChunkKeys), [&](size_t chunk, int /*slot*/) {
    numbers.find(tensor::slice(keys, chunk * kChunkKeys, kChunkKeys),
                 tensor::slice(indexes, chunk * kChunkKeys, kChunkKeys));
  });
  numbers.add_absent([&](size_t i) { return keys[i]; }, indexes);
  return indexes;
}

}  // namespace

Junction::Busy::Busy(const std::vector<Link>& all, int first_mode, int end_mode) {
  for (const Link& link : all) {
    const auto modes = std::span(link.rows).subspan(first_mode, end_mode - first_mode);
    if (std::ranges::all_of(modes, &Indexes::empty)) continue;
    links.push_back(&link);
    seats.push_back(link.seat);
    for (const Indexes& some : modes) rows += some.size();
  }
}

Junction::Junction(Team& team, const Hop& hop, const partition::Placement& placement,
                   std::span<const Wanted> by_mode, Rider* rider)
    : team_(team),
      receivers_(hop.receivers),
      senders_(hop.senders),
      near_rows_(by_mode.size()),
      keys_(by_mode.size()) {
  const std::vector<Indexes> none(by_mode.size());
  for (const size_t seat : hop.receivers) asked_.push_back({seat, none});
  for (const size_t seat : hop.senders) askers_.push_back({seat, none});
  for (size_t mode = 0; mode < by_mode.size(); ++mode) {
    near_rows_[mode] = by_mode[mode].keys.size();
    std::vector<Indexes> rows = deal(by_mode[mode], asked_.size(), [&](Key key) {
      return hop.toward[team.seat_of(placement.owner_at(row_position(mode, key)))];
    });
    for (size_t link = 0; link < rows.size(); ++link)
      asked_[link].rows[mode] = std::move(rows[link]);
  }

  const size_t rows = Busy(asked_, 0, by_mode.size()).rows;
  auto requests = write_each(rows, asked_.size(), [&](wire::Writer& writer, size_t link) {
    for (size_t mode = 0; mode < by_mode.size(); ++mode) {
      const Indexes& some = asked_[link].rows[mode];
      if (some.empty()) continue;
      std::vector<Key> keys(some.size());
      std::ranges::transform(some, keys.begin(), [&](Index i) { return by_mode[mode].keys[i]; });
      writer.varint(mode);
      tensor::write_keys(writer, keys);
    }
  });
  take_requests(take_hop(team, receivers_, std::move(requests), senders_, rider));
}

void Junction::take_requests(std::span<const Bytes> requests) {
  std::vector<tensor::Dictionary> numbers(keys_.size());
  for (size_t link = 0; link < requests.size(); ++link) {
    for (wire::Reader reader(requests[link]); !reader.rest().empty();) {
      const size_t mode = reader.varint();
      if (mode >= keys_.size()) throw Error(Code::kCorrupt, "there is no mode {}", mode);
      const std::vector<Key> keys = tensor::read_keys(reader);
      // Growing step by step would number each key thrice. In a round, links have few in common,
      // but where they name many keys they name much the same.
      constexpr size_t kMostLinksApart = 8;
      constexpr size_t kMostKeysApart = 1 << 20;
      if (link == 0) {
        const size_t apart = keys.size() * std::min(requests.size(), kMostLinksApart);
        numbers[mode].reserve(std::min(apart, keys.size() * 3 / 2 + kMostKeysApart));
      }
      askers_[link].rows[mode] = number(numbers[mode], keys);
    }
  }
  std::ranges::transform(numbers, keys_.begin(), &tensor::Dictionary::labels);
}

void Junction::share(tensor::Factors far, Copies& near, int first_mode, int end_mode,
                     absl::FunctionRef<bool(int mode)> whole) const {
  const Busy to(askers_, first_mode, end_mode);
  const Busy from(asked_, first_mode, end_mode);
  std::vector<Sender> senders;
  for (int mode = first_mode; mode < end_mode; ++mode) {
    senders.emplace_back(far[mode], far.subsets[mode]);
  }
  const auto write = [&](wire::Writer& writer, size_t link) {
    for (int mode = first_mode; mode < end_mode; ++mode) {
      senders[mode - first_mode].write(writer, to.links[link]->rows[mode]);
    }
  };
  const std::vector<Bytes> incoming =
      team_.exchange_with(to.seats, write_each(to.rows, to.seats.size(), write), from.seats);

  std::vector<wire::Reader> readers(incoming.begin(), incoming.end());
  for (int mode = first_mode; mode < end_mode; ++mode) {
    const size_t cols = far[mode].cols();
    std::vector<Parcel> parcels(readers.size());
    for_each_part(Busy(asked_, mode, mode + 1).rows, readers.size(), [&](size_t link) {
      parcels[link] = read_parcel(readers[link], from.links[link]->rows[mode], cols);
    });
    near.keep(mode, {near_rows_[mode], cols, std::move(parcels)}, whole(mode));
  }
}

void Junction::pack(const Matrix& near, int mode, Terms& terms, const Subset* subset) const {
  const Busy to(asked_, mode, mode + 1);
  const Sender sender(near, subset);
  terms.cols = near.cols();
  terms.by_link.resize(to.links.size());
  for_each_part(to.rows, to.links.size(), [&](size_t link) {
    sender.write(terms.by_link[link], to.links[link]->rows[mode]);
  });
}

PackedRows Junction::sum(Terms terms, int mode) const {
  const Busy to(asked_, mode, mode + 1);
  const Busy from(askers_, mode, mode + 1);
  std::vector<Bytes> outgoing(terms.by_link.size());
  std::ranges::transform(terms.by_link, outgoing.begin(), &wire::Writer::take);
  const std::vector<Bytes> incoming =
      team_.exchange_with(to.seats, std::move(outgoing), from.seats);
  return read_terms(std::vector<BytesView>(incoming.begin(), incoming.end()), mode, terms.cols);
}

std::vector<PackedRows> Junction::sum(std::vector<Terms> terms, std::span<const int> modes,
                                      Rider* rider) const {
  std::vector<wire::Writer> writers(asked_.size());
  for (size_t i = 0; i < terms.size(); ++i) {
    terms[i].by_link.resize(asked_.size());
    for (size_t link = 0, busy = 0; link < asked_.size(); ++link) {
      if (!asked_[link].rows[modes[i]].empty()) writers[link].put(terms[i].by_link[busy++].take());
    }
  }
  std::vector<Bytes> messages(writers.size());
  std::ranges::transform(writers, messages.begin(), &wire::Writer::take);
  messages = take_hop(team_, receivers_, std::move(messages), senders_, rider);

  std::vector<wire::Reader> readers(messages.begin(), messages.end());
  std::vector<PackedRows> sums;
  for (size_t i = 0; i < terms.size(); ++i) {
    std::vector<BytesView> incoming;
    for (size_t link = 0; link < askers_.size(); ++link) {
      wire::Reader& reader = readers[link];
      if (!askers_[link].rows[modes[i]].empty()) incoming.push_back(reader.raw(reader.count()));
    }
    sums.push_back(read_terms(incoming, modes[i], terms[i].cols));
  }
  return sums;
}

// `incoming` has a part for each of the askers that have rows in that mode.
PackedRows Junction::read_terms(std::span<const BytesView> incoming, int mode, size_t cols) const {
  const Busy from(askers_, mode, mode + 1);
  std::vector<std::vector<Parcel>> parcels(incoming.size());
  for_each_part(from.rows, incoming.size(), [&](size_t link) {
    for (wire::Reader reader(incoming[link]); !reader.rest().empty();) {
      parcels[link].push_back(read_parcel(reader, from.links[link]->rows[mode], cols));
    }
  });
  std::vector<Parcel> all;
  std::ranges::move(std::views::join(parcels), std::back_inserter(all));
  return {keys_[mode].size(), cols, std::move(all), /*overlap=*/true};
}

}  // namespace tidecp::cp
