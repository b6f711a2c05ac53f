#include "cp/update/outbox.h"

namespace tidecp::cp {

using factors::Word;

void Outbox::add(Key key, std::span<const float> row) {
  const size_t used = words_.size();
  words_.resize(used + factors::mask_words(row.size()) + row.size());
  words_.resize(used + factors::pack_row(row.data(), row.size(), &words_[used]));
  keys_.push_back(key);
}

void Outbox::scale(const Eigen::VectorXd& factors) {
  const Eigen::VectorXf narrow = factors.cast<float>();
  for (Word* row = words_.data(); row != words_.data() + words_.size();) {
    row = factors::for_each_entry(row, narrow.size(), [&](size_t r, Word& word) {
      word = std::bit_cast<Word>(std::bit_cast<float>(word) * narrow[r]);
    });
  }
}

factors::Rows Outbox::written(std::span<const Outbox> boxes, const factors::Rows& onto, int mode) {
  std::vector<Key> keys;
  std::vector<const Word*> rows;
  for (const Outbox& box : boxes) {
    keys.insert(keys.end(), box.keys_.begin(), box.keys_.end());
    for (const Word* row = box.words_.data(); rows.size() < keys.size();)
      rows.push_back(std::exchange(row, row + factors::packed_words(row, onto.width())));
  }
  return keys.empty() ? onto : onto.with_packed(mode, keys, rows);
}

}  // namespace tidecp::cp
