#include "tensor/runs/run_builder.h"

#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"

namespace tidecp::tensor {
namespace {

// About 1% of the cells that a run lacks pass its filter.
constexpr size_t kFilterBitsPerCell = 12;
constexpr size_t kUsualBytesPerCell = 10;
constexpr size_t kMostBlockBytes = (kMaxModes + 2) * (sizeof(Coding) + kMostColumnBytes);

template <class T>
std::span<T> take(std::byte*& next, size_t items) {
  return {reinterpret_cast<T*>(std::exchange(next, next + items * sizeof(T))), items};
}

// Adds up square(count) over the counts. One sum would wait for each addition.
template <class Count, class Square>
double sum_of(std::span<const Count> counts, Square square) {
  std::array<double, 4> sums{};
  size_t i = 0;
  for (; i + sums.size() <= counts.size(); i += sums.size()) {
    for (size_t k = 0; k < sums.size(); ++k) sums[k] += square(counts[i + k]);
  }
  for (; i < counts.size(); ++i) sums[0] += square(counts[i]);
  return sums[0] + sums[1] + sums[2] + sums[3];
}

}  // namespace

RunBuilder::RunBuilder(Run::Kind kind, size_t most_pieces) : run_(std::make_shared<Run>(kind)) {
  starts_.reserve(divide_up(most_pieces, kBlockCells));
  packed_.reserve(most_pieces * kUsualBytesPerCell + kMostBlockBytes);
  if (kind.has_filter()) filter_.resize(most_pieces * kFilterBitsPerCell / 64 + 1);
  std::ranges::fill(filter_, 0);
}

void RunBuilder::add(const Table& table, size_t first, size_t end) {
  while (first < end) {
    const size_t rows = std::min(end - first, kBlockCells - size_);
    if (rows == kBlockCells) {
      Rows whole{.before = &table.before[first], .after = &table.after[first], .size = rows};
      for (int mode = 0; mode < table.modes; ++mode) whole.index[mode] = &table.index[mode][first];
      add_block(whole);
    } else {
      for (int mode = 0; mode < table.modes; ++mode) {
        std::copy_n(&table.index[mode][first], rows, &index_[mode][size_]);
      }
      std::copy_n(&table.before[first], rows, &before_[size_]);
      std::copy_n(&table.after[first], rows, &after_[size_]);
      size_ += rows;
      if (size_ == kBlockCells) seal_block();
    }
    first += rows;
  }
}

void RunBuilder::seal_block() {
  Rows rows{.before = before_.data(), .after = after_.data(), .size = std::exchange(size_, 0)};
  for (int mode = 0; mode < kMaxModes; ++mode) rows.index[mode] = index_[mode].data();
  add_block(rows);
}

Coding RunBuilder::encode_counts(std::span<const double> counts, int sign, uint8_t* packed) {
  const Run::Kind kind = run_->kind_;
  const ValueTable& value = ValueTable::of(kind.values);
  std::array<uint32_t, kBlockCells> whole;
  const std::span<const uint32_t> numbers(whole.data(), counts.size());
  const Coding coding =
      to_whole(counts, whole.data())
          ? encode_numbers(numbers, kind.is_tight() ? Style::kPatched : Style::kPlain, packed)
          : encode_doubles(counts, packed);
  const bool is_tabulated = coding.style != Style::kDoubles && coding.most() < ValueTable::kSize;
  const double* const squares = value.squares();
  run_->energy_ +=
      sign * (is_tabulated
                  ? sum_of(numbers, [&](uint32_t count) { return squares[count]; })
                  : sum_of(counts, [&](double count) { return std::pow(value(count), 2); }));
  const size_t zeros = coding.base > 0 ? 0
                       : is_tabulated  ? std::ranges::count(numbers, 0U)
                                       : std::ranges::count(counts, 0.0);
  run_->nonzeros_ += sign * static_cast<int64_t>(counts.size() - zeros);
  return coding;
}

void RunBuilder::add_block(const Rows& rows) {
  Run& run = *run_;
  const int modes = run.kind_.modes;
  const size_t size = rows.size;

  // The filter's words arrive in the cache while the columns are encoded.
  std::array<uint32_t, kBlockCells> hashes;
  std::array<uint64_t, kBlockCells> bits;
  const std::span words = slice(hashes, 0, filter_.empty() ? 0 : size);
  if (!words.empty()) hash_cells(slice(rows.index, 0, modes), words, bits.data());
  for (uint32_t& word : words)
    __builtin_prefetch(&filter_[word = Run::filter_word(word, filter_.size())]);

  static constexpr std::array<double, kBlockCells> kZeros{};
  const bool has_before = std::memcmp(rows.before, kZeros.data(), size * sizeof(double)) != 0;
  const size_t offset = packed_.size();
  starts_.push_back({head({rows.index[0][0], rows.index[1][0]}), offset, has_before});
  packed_.resize(offset + kMostBlockBytes);
  uint8_t* codings = &packed_[offset];
  uint8_t* next = codings + (modes + (has_before ? 2 : 1)) * sizeof(Coding);
  const auto note = [&](Coding coding) {
    std::memcpy(std::exchange(codings, codings + sizeof coding), &coding, sizeof coding);
    next += coding.bytes(size);
  };
  for (int mode = 0; mode < modes; ++mode) {
    const Style style = run.kind_.is_tight() ? tight_style(mode) : Style::kPlain;
    note(encode_numbers({rows.index[mode], size}, style, next));
    run.last_cell_[mode] = rows.index[mode][size - 1];
    if (run.size_ == 0) run.first_cell_[mode] = rows.index[mode][0];
  }
  note(encode_counts({rows.after, size}, 1, next));
  if (has_before) note(encode_counts({rows.before, size}, -1, next));
  packed_.resize(next - packed_.data());

  uint64_t* const filter = filter_.data();
  for (size_t i = 0; i < words.size(); ++i) filter[words[i]] |= bits[i];
  run.size_ += size;
}

RunPointer RunBuilder::finish() {
  if (size_ > 0) seal_block();
  Run& run = *run_;
  if (run.size_ == 0) return nullptr;

  packed_.resize(packed_.size() + kPackingSlack, 0);
  const size_t bytes =
      filter_.size() * sizeof(uint64_t) + starts_.size() * sizeof(Run::Start) + packed_.size();
  std::byte* next = run.memory_.emplace(bytes, run.kind_.role == Run::Role::kSealed).data();
  run.filter_ = take<uint64_t>(next, filter_.size());
  run.starts_ = take<Run::Start>(next, starts_.size());
  const std::span<uint8_t> packed = take<uint8_t>(next, packed_.size());
  run.packed_ = packed;
  std::ranges::copy(filter_, run.filter_.begin());
  std::ranges::copy(starts_, run.starts_.begin());
  std::ranges::copy(packed_, packed.begin());
  return std::move(run_);
}

RunPointer build_run(Run::Kind kind, std::span<const Piece> pieces) {
  RunBuilder builder(kind, pieces.size());
  for (const Piece& piece : pieces) builder.add(piece);
  return builder.finish();
}

RunPointer build_run(Run::Kind kind, const Table& table) {
  RunBuilder builder(kind, table.size());
  builder.add(table);
  return builder.finish();
}

RunPointer sort_into_run(Run::Kind kind, const Table& table) {
  if (table.size() == 0) return nullptr;
  Table sorted(table.modes);
  sort_and_join(table, sorted);
  return build_run(kind, sorted);
}

void RunSorter::add(const Piece& piece) {
  Table& rows = table();
  for (int mode = 0; mode < kind_.modes; ++mode) rows.index[mode].push_back(piece.cell[mode]);
  rows.before.push_back(piece.before);
  rows.after.push_back(piece.after);
}

Table& RunSorter::table() {
  constexpr size_t kMostRows = size_t{1} << 16;
  if (table_.size() >= kMostRows) flush();
  return table_;
}

Runs RunSorter::finish() {
  if (table_.size() > 0) flush();
  return std::exchange(runs_, {});
}

void RunSorter::flush() {
  runs_.push_back(sort_into_run(kind_, table_));
  table_.resize(0);
}

}  // namespace tidecp::tensor
