#pragma once

#include "node/reads.h"

namespace tidecp::node {

// A published version as readers see it: the stored rows, less unused columns, and scaled to unit
// columns by one multiplication each, which gives the same bits on every processor. Any thread may
// use it, without the node's lock.
class VersionView final : public serve::View {
 public:
  VersionView(Reads& reads, Shared<ledger::Published> published,
              std::shared_ptr<const serve::VersionInfo> info, Time learnt_at, bool confirmed);

  const serve::VersionInfo& info() const override { return *info_; }
  const flows::Notation& notation() const override { return notation_; }
  serve::Coverage coverage() const override;
  ledger::SeqRanges ranges_of(const std::string& producer) const override;
  std::optional<serve::Coverage> coverage_changes(Version known) const override;
  bool may_be_skipped(Version version) const override;
  serve::Staleness staleness() const override;
  std::optional<std::vector<float>> row(int mode, Key key) const override;
  std::unique_ptr<serve::FactorPages> open_factor(int mode) const override;
  serve::Profile top(size_t column, size_t k) const override;
  std::vector<serve::Profile> top_of_all(size_t k) const override;
  std::vector<bool> cancelled() const override;
  serve::Cells cells(const std::vector<std::vector<Key>>& among, size_t limit,
                     const std::optional<std::vector<Key>>& after) const override;
  const findings::Book& findings() const override;
  Shared<patterns::List> patterns() const override { return patterns_; }
  std::shared_ptr<const View> without_findings() const override;

 private:
  class Pages;

  std::vector<bool> find_cancelled() const;
  void scale(int mode, const float* stored, std::vector<float>& out) const;

  Reads& reads_ GUARDED;
  Env& env_;
  versions::Reader& reader_ GUARDED;
  const Shared<ledger::Published> published_;
  const std::shared_ptr<const serve::VersionInfo> info_;
  mutable std::optional<Shared<findings::Book>> findings_
      GUARDED;  // Unset until stored ones are read.
  Shared<patterns::List> patterns_;
  const Time learnt_at_;
  const bool confirmed_;
  const flows::Notation notation_;
  versions::Location location_;
};

}  // namespace tidecp::node
