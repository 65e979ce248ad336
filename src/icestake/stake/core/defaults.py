"""Answers for a part that has nobody to ask. A stake keeps no lambda, since a compiled one cannot be saved."""


def always(*_: object) -> bool:
    return True


def never(*_: object) -> bool:
    return False
