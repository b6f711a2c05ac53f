#include "node/version_view.h"

#include "factors/cancellation.h"

namespace tidecp::node {
namespace {

constexpr size_t kProducersAtOnce = 2000;

serve::Profile scaled(const versions::Top& top, const ledger::Column& column) {
  serve::Profile profile(column.scales.size());
  for (size_t mode = 0; mode < profile.size(); ++mode) {
    for (const factors::Strong& strong : top.at(mode)) {
      profile[mode].push_back({strong.key, strong.value * column.scales[mode]});
    }
  }
  return profile;
}

}  // namespace

VersionView::VersionView(Reads& reads, Shared<ledger::Published> published,
                         std::shared_ptr<const serve::VersionInfo> info, Time learnt_at,
                         bool confirmed)
    : reads_(reads),
      env_(reads.site().rpc.env()),
      reader_(reads.site().reader),
      published_(std::move(published)),
      info_(std::move(info)),
      patterns_(reads.site().ledger.state().patterns.list),
      learnt_at_(learnt_at),
      confirmed_(confirmed),
      notation_(reads.site().ledger.state().founding.settings->schema,
                reads.site().ledger.state().sites.known),
      location_(published_->location()) {
  const ledger::State& state = reads.site().ledger.state();
  if (state.findings.lists(published_->version)) findings_ = state.findings.book;
  location_.is_away = [&ledger = reads.site().ledger](NodeId node)
                          LOCKED { return !ledger.state().is_worker(node); };
}

const findings::Book& VersionView::findings() const {
  return *locked(env_, [&]() LOCKED {
    if (!findings_) {
      Shared<findings::Book> stored = reads_.pin_reader().findings_of(published_->version);
      if (!findings_) findings_ = std::move(stored);
    }
    return &**findings_;
  });
}

std::shared_ptr<const serve::View> VersionView::without_findings() const {
  return locked(env_, [&]() LOCKED {
    const auto copy = std::make_shared<VersionView>(*this);
    copy->findings_.reset();
    copy->patterns_ = {};
    return copy;
  });
}

// A version's coverage never changes, so the lock can be given up between its parts.
serve::Coverage VersionView::coverage() const {
  const Version version = published_->version;
  serve::Coverage coverage;
  for (std::optional<std::string> after = ""; after;) {
    after = locked(env_, [&]() LOCKED {
      return reads_.producers_of(version).add_coverage(version, *after, kProducersAtOnce, coverage);
    });
  }
  return coverage;
}

ledger::SeqRanges VersionView::ranges_of(const std::string& producer) const {
  const Version version = published_->version;
  return locked(env_,
                [&]() LOCKED { return reads_.producers_of(version).ranges_in(version, producer); });
}

std::optional<serve::Coverage> VersionView::coverage_changes(Version known) const {
  const Version version = published_->version;
  return locked(env_,
                [&]() LOCKED { return reads_.producers_of(version).changes(known, version); });
}

bool VersionView::may_be_skipped(Version version) const {
  return locked(
      env_, [&]() LOCKED { return reads_.site().ledger.state().versions.may_be_skipped(version); });
}

serve::Staleness VersionView::staleness() const {
  return locked(env_,
                [&]() LOCKED { return reads_.staleness(*published_, learnt_at_, confirmed_); });
}

void VersionView::scale(int mode, const float* stored, std::vector<float>& out) const {
  const std::vector<ledger::Column>& columns = published_->figures.columns;
  out.resize(columns.size());
  for (size_t i = 0; i < columns.size(); ++i)
    out[i] = stored[columns[i].place] * columns[i].scales[mode];
}

std::optional<std::vector<float>> VersionView::row(int mode, Key key) const {
  const auto stored = locked(env_, [&]() LOCKED { return reader_.row(location_, mode, key); });
  if (!stored) return std::nullopt;
  std::vector<float> values;
  scale(mode, stored->data(), values);
  return values;
}

class VersionView::Pages final : public serve::FactorPages {
 public:
  Pages(const VersionView& view, int mode, std::unique_ptr<versions::Factor> factor)
      : view_(view), mode_(mode), factor_(std::move(factor)) {}

  size_t rows() const override { return factor_->size(); }

  bool visit_next(Visit visit) override {
    const factors::Table page = locked(view_.env_, [&]() LOCKED { return factor_->next(); });
    std::vector<float> values;
    for (size_t i = 0; i < page.keys.size(); ++i) {
      view_.scale(mode_, std::data(page.values.row(i)), values);
      visit(page.keys[i], values);
    }
    visited_ += page.keys.size();
    return visited_ < rows();
  }

 private:
  const VersionView& view_;
  const int mode_;
  const std::unique_ptr<versions::Factor> factor_;
  size_t visited_ = 0;
};

std::unique_ptr<serve::FactorPages> VersionView::open_factor(int mode) const {
  auto factor = locked(env_, [&]() LOCKED {
    const bool is_time =
        mode == flows::kHour && reads_.site().ledger.state().founding.settings->schema.is_flows();
    return reader_.factor(location_, mode,
                          is_time ? versions::Length::kShort : versions::Length::kLong,
                          notation().sites());
  });
  return std::make_unique<Pages>(*this, mode, std::move(factor));
}

serve::Profile VersionView::top(size_t column, size_t k) const {
  const ledger::Column& chosen = published_->figures.columns.at(column);
  return scaled(locked(env_, [&]() LOCKED { return reader_.top(location_, chosen.place, k); }),
                chosen);
}

std::vector<serve::Profile> VersionView::top_of_all(size_t k) const {
  const auto tops = locked(env_, [&]() LOCKED { return reader_.tops(location_, k); });
  std::vector<serve::Profile> profiles;
  for (const ledger::Column& column : published_->figures.columns) {
    profiles.push_back(scaled(tops.at(column.place), column));
  }
  return profiles;
}

std::vector<bool> VersionView::cancelled() const {
  return *locked(env_, [&]() LOCKED {
    return reads_.cancelled().get(location_, [this] { return find_cancelled(); });
  });
}

std::vector<bool> VersionView::find_cancelled() const {
  const std::vector<serve::Profile> peaks = top_of_all(1);
  const size_t modes = notation_.schema().modes();
  std::vector<std::vector<Key>> cells(peaks.size());
  std::map<std::pair<int, Key>, std::vector<float>> rows;
  for (int mode = 0; mode < modes; ++mode) {
    std::vector<Key> keys;
    for (size_t column = 0; column < peaks.size(); ++column) {
      if (peaks[column][mode].empty()) continue;
      cells[column].push_back(keys.emplace_back(peaks[column][mode].front().key));
    }
    const auto stored = locked(env_, [&]() LOCKED { return reader_.rows(location_, mode, keys); });
    for (size_t i = 0; i < keys.size(); ++i) {
      std::vector<float>& row = rows[{mode, keys[i]}];
      stored[i] ? scale(mode, stored[i]->data(), row) : row.resize(peaks.size());
    }
  }
  std::vector<double> weights(peaks.size());
  std::ranges::transform(info_->components, weights.begin(), &serve::Component::weight);
  factors::Cancellation cancellation(weights,
                                     [&](int mode, Key key) { return rows.at({mode, key}); });
  std::vector<bool> cancelled(peaks.size());
  for (size_t column = 0; column < cells.size(); ++column) {
    cancelled[column] =
        cells[column].size() == modes && cancellation.is_cancelled(column, cells[column]);
  }
  return cancelled;
}

serve::Cells VersionView::cells(const std::vector<std::vector<Key>>& among, size_t limit,
                                const std::optional<std::vector<Key>>& after) const {
  return locked(env_, [&]() LOCKED {
    CellReads::Found found = reads_.cells().find(among, limit, after);
    return serve::Cells{reads_.open(found.version, confirmed_), std::move(found.cells)};
  });
}

}  // namespace tidecp::node
