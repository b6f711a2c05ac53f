#include "tensor/run_builder.h"

#include "tensor/loops.h"

namespace tidecp::tensor {
namespace {

// About 2% of the cells that a run lacks pass its filter.
constexpr size_t kFilterBitsPerCell = 10;
constexpr size_t kUsualBytesPerCell = 10;

template <class T>
std::span<T> take(std::byte*& next, size_t items) {
  return {reinterpret_cast<T*>(std::exchange(next, next + items * sizeof(T))), items};
}

}  // namespace

RunBuilder::RunBuilder(Run::Kind kind, size_t most_pieces) : run_(std::make_shared<Run>(kind)) {
  headers_.reserve(divide_up(most_pieces, kBlockCells));
  packed_.reserve(most_pieces * kUsualBytesPerCell + kPackingSlack);
  if (kind.stored) hashes_.reserve(most_pieces);
}

uint8_t* RunBuilder::extend(size_t bytes) {
  const size_t at = packed_.size();
  packed_.resize(at + bytes + kPackingSlack);
  packed_.resize(at + bytes);
  return packed_.data() + at;
}

void RunBuilder::append_numbers(const uint32_t* numbers, int column, Run::Header& header) {
  const Frame frame = frame_of({numbers, size_});
  header.base[column] = frame.base;
  header.width[column] = frame.width;
  pack({numbers, size_}, frame, extend(packed_bytes(size_, frame.width)));
}

void RunBuilder::append_counts(const double* counts, int column, Run::Header& header) {
  const Values values = run_->kind_.values;
  int64_t nonzeros = 0;
  double energy = 0;
  std::array<uint32_t, kBlockCells> whole;
  if (to_whole({counts, size_}, whole.data())) {
    append_numbers(whole.data(), column, header);
    if (header.base[column] == 0 && header.width[column] == 0) return;
    const ValueTable& value = ValueTable::of(values);
    for (const uint32_t count : slice(whole, 0, size_)) {
      nonzeros += count != 0;
      energy += std::pow(value(count), 2);
    }
  } else {
    header.width[column] = Run::kDoubleWidth;
    std::memcpy(extend(size_ * sizeof(double)), counts, size_ * sizeof(double));
    for (const double count : std::span(counts, size_)) {
      nonzeros += count != 0;
      energy += std::pow(value_of(values, count), 2);
    }
  }
  const int sign = column == Run::kAfter ? 1 : -1;
  run_->nonzeros_ += sign * nonzeros;
  run_->energy_ += sign * energy;
}

void RunBuilder::seal_block() {
  Run& run = *run_;
  Run::Header header{.offset = packed_.size()};
  for (int mode = 0; mode < run.kind_.modes; ++mode) {
    header.first[mode] = index_[mode][0];
    append_numbers(index_[mode].data(), mode, header);
  }
  append_counts(before_.data(), Run::kBefore, header);
  append_counts(after_.data(), Run::kAfter, header);
  headers_.push_back(header);

  Index last_time = run.last_time_;
  for (const Index time : slice(index_[run.kind_.modes - 1], 0, size_)) {
    last_time = std::max(last_time, time);
  }
  run.last_time_ = last_time;
  run.first_time_ = std::min(run.first_time_, header.base[run.kind_.modes - 1]);
  if (run.kind_.stored) {
    const auto& times = index_[run.kind_.modes - 1];
    std::array<uint8_t, kBlockCells> filtered;
    size_t count = 0;
    for (size_t i = 0; i < size_; ++i) {
      filtered[count] = i;
      count += times[i] >= run.kind_.filtered_from;
    }
    hashes_.resize(hashes_.size() + count);
    uint64_t* hash = hashes_.data() + hashes_.size() - count;
    for (const size_t i : slice(filtered, 0, count)) {
      *hash++ = hash_cell({index_[0][i], index_[1][i], index_[2][i], index_[3][i], index_[4][i]});
    }
  }
  run.size_ += std::exchange(size_, 0);
}

RunPointer RunBuilder::finish() {
  if (size_ > 0) seal_block();
  Run& run = *run_;
  if (run.size_ == 0) return nullptr;

  const size_t filter_words = hashes_.size() * kFilterBitsPerCell / 64 + run.kind_.stored;
  packed_.resize(packed_.size() + kPackingSlack, 0);
  const size_t bytes = headers_.size() * (sizeof(Run::Header) + sizeof(uint64_t)) +
                       filter_words * sizeof(uint64_t) + packed_.size();
  std::byte* next = run.memory_.emplace(bytes).data();
  run.headers_ = take<Run::Header>(next, headers_.size());
  run.heads_ = take<uint64_t>(next, headers_.size());
  run.filter_ = take<uint64_t>(next, filter_words);
  run.packed_ = take<uint8_t>(next, packed_.size());

  std::ranges::copy(headers_, run.headers_.begin());
  std::ranges::transform(headers_, run.heads_.begin(), head, &Run::Header::first);
  std::ranges::copy(packed_, run.packed_.begin());
  run.first_cell_ = run.headers_.front().first;
  run.last_cell_ = run.at(run.size_ - 1).cell;
  std::ranges::fill(run.filter_, 0);
  for (const uint64_t hash : hashes_) run.filter_[run.filter_word(hash)] |= Run::filter_bits(hash);
  return std::move(run_);
}

RunPointer build_run(Run::Kind kind, std::span<const Piece> pieces) {
  RunBuilder builder(kind, pieces.size());
  for (const Piece& piece : pieces) builder.add(piece);
  return builder.finish();
}

}  // namespace tidecp::tensor
