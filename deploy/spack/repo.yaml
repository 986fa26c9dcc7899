repo:
  namespace: holdfast
