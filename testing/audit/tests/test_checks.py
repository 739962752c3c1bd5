"""Each scenario has a valid form, which its check must accept, and one that it must reject."""

import unittest

from wayline_audit.checks import CHECKS
from wayline_audit.checks.model import Model
from wayline_audit.history import group_calls

from . import control_scenarios, core_scenarios, key_scenarios, pipeline_scenarios  # noqa: F401
from .forged_history import SCENARIOS, ForgedHistory


class ChecksTest(unittest.TestCase):
    def test_checks_reject_only_the_violating_histories(self) -> None:
        for check, scenario in SCENARIOS:
            for is_violated in (False, True):
                with self.subTest(scenario.__name__, is_violated=is_violated):
                    history = ForgedHistory()
                    scenario(history, is_violated)
                    violations = list(check(Model(group_calls(history.attempts), history.faults)))
                    self.assertEqual(bool(violations), is_violated, violations)

    def test_every_check_has_a_scenario(self) -> None:
        self.assertEqual({check for check, _ in SCENARIOS}, set(CHECKS))
